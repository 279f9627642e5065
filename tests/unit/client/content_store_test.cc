#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>

#include "client/cache/content_cache_store.h"

namespace shoal {

class ContentStoreTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kCapacity = 32 * kMiB;
  static constexpr ContentVersion kVersion{.inode_id = 1, .inode_version = 10};

  ContentStoreTest() {
    for (char& byte : chunk_) byte = static_cast<char>(random_() | 1U);
  }

  // Reads in parts of 64 KiB, and returns the number of chunks that it had to add.
  int scan_file(InodeId inode_id, ChunkIndex chunk_count) {
    constexpr std::size_t kReadLength = 64 * kKiB;
    int miss_count = 0;
    for (std::uint64_t offset = 0; offset < get_chunk_start(chunk_count); offset += kReadLength) {
      if (offset % kChunkSize == 0 && !store_.contains_range({inode_id}, offset, kChunkSize)) {
        store_.add_content({inode_id}, offset, chunk_);
        ++miss_count;
      }
      EXPECT_TRUE(store_.read_content({inode_id}, offset, kReadLength));
      EXPECT_LE(store_.get_size(), kCapacity);
    }
    return miss_count;
  }

  char* get_oldest_segment() { return store_.probation_.front().memory.get(); }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc*): the test is deterministic.
  std::string chunk_ = std::string(kChunkSize, '\0');
  ContentStore store_{kCapacity};
};

TEST_F(ContentStoreTest, ReturnsExactlyTheRangesThatOverlappingExtentsCover) {
  constexpr std::size_t kMaxLength = 20'000;
  std::vector<bool> is_stored(kChunkSize);
  for (int index = 0; index < 2000; ++index) {
    const auto offset = static_cast<std::ptrdiff_t>(random_() % (kChunkSize - kMaxLength));
    const std::string_view content = std::string_view(chunk_).substr(offset, 1 + random_() % kMaxLength);
    const auto flags =
        std::ranges::subrange(is_stored.begin() + offset, is_stored.begin() + offset + std::ssize(content));
    const std::optional<Bytes> result = store_.read_content(kVersion, offset, content.size());
    ASSERT_EQ(result.has_value(), std::ranges::count(flags, false) == 0);
    ASSERT_TRUE(!result || result->view() == content);
    if (index % 8 != 0) continue;
    store_.add_content(kVersion, offset, content);
    std::fill_n(flags.begin(), content.size(), true);
  }
}

TEST_F(ContentStoreTest, ALaterVersionReplacesAnEarlierOneAndFreesItsMemory) {
  for (ChunkIndex index = 0; index < 10; ++index)
    store_.add_content(kVersion, get_chunk_start(index), chunk_);
  ContentVersion revived = kVersion;
  ++revived.revival_count;
  EXPECT_FALSE(store_.read_content(revived, 0, 3));
  store_.add_content(revived, 0, "new");
  store_.add_content(kVersion, 0, "old");  // A late reply.
  EXPECT_EQ(store_.read_content(revived, 0, 3), Bytes("new"));
  EXPECT_LT(store_.get_size(), 2 * ContentStore::kSegmentSize);
}

TEST_F(ContentStoreTest, AScanEvictsNoFileThatWasReadTwice) {
  EXPECT_EQ(scan_file(1, 18), 18);
  EXPECT_EQ(scan_file(1, 18), 0);
  scan_file(2, 200);
  EXPECT_EQ(scan_file(1, 18), 0);
}

TEST_F(ContentStoreTest, ANewWorkingSetReplacesAnUnusedOne) {
  for (const InodeId inode_id : {1, 1, 2, 2, 2, 2}) scan_file(inode_id, 18);
  EXPECT_EQ(scan_file(2, 18), 0);
}

TEST_F(ContentStoreTest, ADamagedBlockIsAMiss) {
  store_.add_content(kVersion, 0, chunk_);
  get_oldest_segment()[5000] ^= 2;
  EXPECT_FALSE(store_.read_content(kVersion, 5000, 1));
  EXPECT_EQ(store_.get_statistics().damaged_segment_count, 1);
  store_.add_content(kVersion, 0, chunk_);
  EXPECT_EQ(store_.read_content(kVersion, 0, kChunkSize), Bytes(chunk_));
}

TEST_F(ContentStoreTest, TheKernelCanReclaimAFullSegment) {
  scan_file(1, 8);
  // The kernel skips a page while it is in another CPU's batch.
  for (int attempt_index = 0; attempt_index < 100 && store_.read_content({1}, 0, kChunkSize); ++attempt_index)
    ASSERT_EQ(::madvise(get_oldest_segment(), ContentStore::kSegmentSize, MADV_PAGEOUT), 0);
  EXPECT_EQ(store_.get_statistics().reclaimed_segment_count, 1);
  EXPECT_EQ(scan_file(1, 8), 2);
}

TEST_F(ContentStoreTest, PrefaultedSegmentsKeepTheirContent) {
  store_.enable_prefaulting();
  EXPECT_EQ(scan_file(1, 24), 24);
  for (ChunkIndex index = 0; index < 24; ++index)
    EXPECT_EQ(store_.read_content({1}, get_chunk_start(index), kChunkSize), Bytes(chunk_));
}

TEST_F(ContentStoreTest, CapacityZeroStoresNothing) {
  scan_file(1, 4);
  store_.set_capacity(0);
  store_.add_content(kVersion, 0, chunk_);
  EXPECT_EQ(store_.get_size(), 0);
  EXPECT_FALSE(store_.contains_file(1));
}

}  // namespace shoal
