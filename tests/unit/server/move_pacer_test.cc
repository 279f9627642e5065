#include "server/migration/move_pacer.h"

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

class MovePacerTest : public ::testing::Test {
 protected:
  static constexpr int kChunkCount = 40;

  Task<> write_chunk(int index) {
    while (!pacer_.try_reserve_bytes(kMiB)) co_await pacer_.wait_for_period();
    written_indexes_.push_back(index);
  }

  void start_writes() {
    pacer_.finish_batch(/*is_scanning=*/true);
    for (int index = 0; index < kChunkCount; ++index) tasks_.spawn(write_chunk(index));
  }

  simulator::Simulation simulation_{1};
  EventLoop& loop_ = simulation_.add_machine("source:1").start_process().get_loop();
  MovePacer pacer_{loop_};
  std::vector<int> written_indexes_;
  TaskScope tasks_;
};

TEST_F(MovePacerTest, BatchesCopyTwiceWhatIsWrittenAndWritesKeepTheirOrder) {
  start_writes();
  std::uint64_t copied_bytes = 0;
  for (int index = 0; index < 10; ++index) {
    simulation_.run_for(50ms);
    pacer_.finish_batch(/*is_scanning=*/true);
    copied_bytes += pacer_.get_batch_bytes(/*is_scanning=*/true);
    EXPECT_GE(copied_bytes, 2 * kMiB * written_indexes_.size());
  }
  EXPECT_EQ(written_indexes_.size(), kChunkCount);
  EXPECT_TRUE(std::ranges::is_sorted(written_indexes_));
  pacer_.finish_batch(/*is_scanning=*/true);
  EXPECT_EQ(pacer_.get_batch_bytes(/*is_scanning=*/true), MovePacer::kBatchBytes);
}

TEST_F(MovePacerTest, StoppedMoveDelaysChunksForOneSecondAndSmallWritesNever) {
  start_writes();
  simulation_.run_for(900ms);
  EXPECT_EQ(written_indexes_.size(), 4);
  EXPECT_TRUE(pacer_.try_reserve_bytes(4 * kKiB));
  simulation_.run_for(200ms);
  EXPECT_EQ(written_indexes_.size(), kChunkCount);
}

TEST_F(MovePacerTest, RateLimitedScanDelaysNoWriteAndKeepsItsBatchSize) {
  pacer_.set_rate_limit(10 * kMiB);
  start_writes();
  EXPECT_EQ(written_indexes_.size(), kChunkCount);
  pacer_.finish_batch(/*is_scanning=*/true);
  EXPECT_EQ(pacer_.get_batch_bytes(/*is_scanning=*/true), kMiB);
}

}  // namespace
}  // namespace shoal
