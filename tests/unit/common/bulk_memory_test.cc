#include "base/common/bulk_memory.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <deque>
#include <string>

namespace shoal {
namespace {

TEST(BulkMemoryTest, HugePagesAreAlignedAndWritable) {
  const std::shared_ptr<char[]> memory = allocate_huge_pages(2 * kHugePageSize);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(memory.get()) % kHugePageSize, 0U);
  std::fill_n(memory.get(), 2 * kHugePageSize, 'x');
  EXPECT_EQ(std::count(memory.get(), memory.get() + 2 * kHugePageSize, 'x'), 2 * kHugePageSize);
}

TEST(BulkMemoryTest, CopiesOfEverySizeClassKeepTheirContent) {
  for (const std::size_t size :
       {std::size_t{0}, std::size_t{1}, kPooledBufferSize - 1, kPooledBufferSize + 1}) {
    const std::string content(size, 'x');
    EXPECT_TRUE(copy_to_buffer(content).view() == content) << "size=" << size;
  }
}

TEST(BulkMemoryTest, ReleasingBuffersLeavesTheOthersIntact) {
  const auto make_content = [](std::size_t index) {
    return std::string(kPooledBufferSize, static_cast<char>(index));
  };
  std::deque<Bytes> buffers;
  for (std::size_t index = 0; index < 200; ++index) buffers.push_back(copy_to_buffer(make_content(index)));
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    if (index % 5 != 0) buffers[index] = {};
  }
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    if (buffers[index].empty()) buffers[index] = copy_to_buffer(make_content(index));
  }
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_TRUE(buffers[index].view() == make_content(index)) << "index=" << index;
  }
}

}  // namespace
}  // namespace shoal
