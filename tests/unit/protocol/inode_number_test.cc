#include "protocol/inode_number.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace shoal {
namespace {

TEST(InodeNumberTest, DecodesEveryNumberAndKeepsTheSlot) {
  EXPECT_EQ(encode_inode_number(0), 0);
  EXPECT_EQ(encode_inode_number(kRootInodeId), kRootInodeId);
  std::mt19937_64 generator(1);
  for (int index = 0; index < 100'000; ++index) {
    const InodeId inode_id = generator();
    ASSERT_EQ(decode_inode_number(encode_inode_number(inode_id)), inode_id);
    ASSERT_EQ(get_slot(encode_inode_number(inode_id)), get_slot(inode_id));
  }
}

// 2^18 random values have 8 equal pairs in 32 bits on average.
TEST(InodeNumberTest, TruncatedNumbersCollideOnlyByChance) {
  constexpr std::size_t kInodeCount = 1 << 18;
  constexpr int kBitsLostByDouble = 11;
  for (const Slot slot_count : {1, 2, 133, 65536}) {
    std::set<std::uint32_t> low_bits;
    std::set<std::uint64_t> high_bits;
    for (std::size_t index = 0; index < kInodeCount; ++index) {
      const std::uint64_t number =
          encode_inode_number(get_first_hash(index % slot_count) | (1 + index / slot_count));
      low_bits.insert(static_cast<std::uint32_t>(number));
      high_bits.insert(number >> kBitsLostByDouble);
    }
    EXPECT_LE(kInodeCount - low_bits.size(), 24) << "slot_count=" << slot_count;
    EXPECT_LE(kInodeCount - high_bits.size(), 4) << "slot_count=" << slot_count;
  }
}

}  // namespace
}  // namespace shoal
