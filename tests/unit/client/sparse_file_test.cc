// st_blocks, SEEK_DATA, SEEK_HOLE and fallocate against production servers on the simulator.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/file_status.h"
#include "protocol/stripes.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

class SparseFileTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  struct stat get_status() { return to_stat(*run_task(observer_.get_attributes(inode_id_))); }

  std::set<std::uint64_t> seek_data_blocks() {
    std::set<std::uint64_t> blocks;
    std::uint64_t end = 0;
    while (const Result<std::uint64_t> begin =
               run_task(observer_.seek_file(inode_id_, end, SeekTarget::kData))) {
      end = *run_task(observer_.seek_file(inode_id_, *begin, SeekTarget::kHole));
      for (std::uint64_t block = *begin / kFileBlockSize; block < count_file_blocks(end); ++block)
        blocks.insert(block);
    }
    return blocks;
  }

  // Applies one change to the file, and to expected_blocks_ and expected_size_.
  Status change_file() {
    const std::uint64_t length = 1 + random_() % (random_() % 12 == 0 ? 2 * kChunkSize : 20000);
    const std::uint64_t operation = random_() % 8;
    const std::uint64_t offset =
        operation == 0 ? expected_size_ : (1 + random_() % 4) * kChunkSize - 30000 + random_() % 60000;
    const std::uint64_t end = offset + length;
    if (operation == 1) {
      expected_size_ = offset;
      std::erase_if(expected_blocks_, [&](std::uint64_t block) { return block * kFileBlockSize >= offset; });
      return to_status(run_task(test_bed_.get_client().set_attributes(inode_id_, {.size = offset})));
    }
    if (operation == 2 || operation == 3) {
      const AllocationMode mode{.keeps_size = random_() % 2 == 0, .zeroes_range = random_() % 4 != 0};
      if (!mode.keeps_size) expected_size_ = std::max(expected_size_, end);
      std::erase_if(expected_blocks_, [&](std::uint64_t block) {
        return mode.zeroes_range && block * kFileBlockSize >= offset &&
               std::min((block + 1) * kFileBlockSize, expected_size_) <= end;
      });
      return run_task(file_->allocate_range(offset, length, mode));
    }
    expected_size_ = std::max(expected_size_, end);
    for (std::uint64_t block = offset / kFileBlockSize; block < count_file_blocks(end); ++block)
      expected_blocks_.insert(block);
    const Bytes content(std::string(length, 'x'));
    return operation == 0 ? to_status(run_task(file_->append(content)))
                          : run_task(file_->write(offset, content));
  }

  std::mt19937_64 random_{GetParam()};
  Simulation simulation_{GetParam()};
  TestBed test_bed_{simulation_, {.set_count = 2}, kNoWorkers};
  Client& observer_ = test_bed_.connect_client("observer").client;
  InodeId inode_id_ = test_bed_.create_unrecorded_file();
  std::unique_ptr<OpenFile> file_ = test_bed_.get_client().open_file(inode_id_);
  std::set<std::uint64_t> expected_blocks_;
  std::uint64_t expected_size_ = 0;
};

TEST_P(SparseFileTest, BlocksFollowWritesHolesAndTruncations) {
  for (int round = 0; round < 30; ++round) {
    for (std::uint64_t count = 1 + random_() % 8; count > 0; --count) ASSERT_TRUE(change_file());
    const struct stat status = get_status();
    ASSERT_EQ(status.st_size, expected_size_) << round;
    ASSERT_EQ(seek_data_blocks(), expected_blocks_) << round;
    ASSERT_EQ(status.st_blocks, std::min(expected_blocks_.size() * 8, (expected_size_ + 511) / 512)) << round;
    if (random_() % 2 == 0) simulation_.run_for(3s);
  }
}

class HugeSparseFileTest : public SparseFileTest {};

TEST_P(HugeSparseFileTest, RequestCountsFollowTheDataAlsoAfterMigration) {
  constexpr std::uint64_t kBlockCount = 600;
  constexpr std::uint64_t kStride = kMaxFileSize / 1024;
  for (std::uint64_t index = 0; index < kBlockCount; ++index) {
    ASSERT_TRUE(run_task(file_->write(index * kStride, Bytes("x"))));
    expected_blocks_.insert(index * kStride / kFileBlockSize);
  }
  const SetId old_owner = test_bed_.find_owner(get_slot(inode_id_));
  ASSERT_TRUE(run_task(test_bed_.get_cluster().drain_set(old_owner)));
  test_bed_.get_cluster().wait_until_healthy();
  ASSERT_NE(test_bed_.find_owner(get_slot(inode_id_)), old_owner);

  EXPECT_EQ(get_status().st_blocks, kBlockCount * 8);
  EXPECT_EQ(seek_data_blocks(), expected_blocks_);
  EXPECT_LT(observer_.get_router().get_statistics().request_count, 3 * kBlockCount);
  const RouterStatistics& statistics = test_bed_.get_client().get_router().get_statistics();
  const std::uint64_t request_count = statistics.request_count;
  ASSERT_TRUE(run_task(file_->punch_hole(0, kMaxFileSize)));
  EXPECT_LT(statistics.request_count - request_count, 2 * kBlockCount);
  EXPECT_EQ(get_status().st_blocks, 0);
  EXPECT_EQ(run_task(file_->read((kBlockCount - 1) * kStride, 1))->view().front(), '\0');
}

TEST_P(HugeSparseFileTest, AllocationBeyondTheFreeSpaceChangesNothing) {
  ASSERT_TRUE(run_task(file_->write(0, Bytes("content"))));
  simulation_.run_for(10s);
  for (const AllocationMode mode : {AllocationMode{}, {.keeps_size = true}, {.zeroes_range = true}})
    EXPECT_EQ(run_task(file_->allocate_range(0, kMaxFileSize, mode)).code(), ErrorCode::kNoSpace);
  EXPECT_EQ(run_task(file_->allocate_range(kMaxFileSize, 1, {})).code(), ErrorCode::kFileTooLarge);
  EXPECT_EQ(run_task(file_->read(0, 100))->view(), "content");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparseFileTest, testing::Range<std::uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, HugeSparseFileTest, testing::Values<std::uint64_t>(1));

}  // namespace
}  // namespace shoal::simulation
