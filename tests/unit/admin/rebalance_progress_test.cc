#include "tools/admin/rebalance_progress.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

pb::ClusterStatus make_status(std::uint32_t remaining_slot_count, std::uint64_t remaining_bytes,
                              std::uint64_t epoch, std::uint64_t copied_bytes) {
  pb::ClusterStatus status;
  status.set_remaining_slot_count(remaining_slot_count);
  status.set_remaining_bytes(remaining_bytes);
  pb::MoveProgress& move = *status.add_moves();
  move.set_epoch(epoch);
  move.set_copied_bytes(copied_bytes);
  return status;
}

TEST(RebalanceProgressTest, HasNoEstimateBeforeAnythingMoves) {
  RebalanceProgress progress;
  progress.add_sample(MonotonicTime(0s), make_status(100, 1000, 1, 50));
  EXPECT_EQ(progress.get_bytes_per_second(), 0);
  progress.add_sample(MonotonicTime(5s), make_status(100, 1000, 1, 50));
  EXPECT_EQ(progress.estimate_remaining_time(), std::nullopt);
}

TEST(RebalanceProgressTest, EstimatesFromBytesDuringOneMove) {
  RebalanceProgress progress;
  progress.add_sample(MonotonicTime(0s), make_status(100, 1000, 1, 50));
  progress.add_sample(MonotonicTime(2s), make_status(100, 800, 1, 250));
  EXPECT_EQ(progress.get_bytes_per_second(), 100);
  EXPECT_EQ(progress.estimate_remaining_time(), 8s);
}

TEST(RebalanceProgressTest, EstimatesFromSlotsOnceAMoveHasFinished) {
  RebalanceProgress progress;
  progress.add_sample(MonotonicTime(0s), make_status(100, 1000, 1, 50));
  progress.add_sample(MonotonicTime(4s), make_status(80, 990, 2, 8));
  EXPECT_EQ(progress.get_bytes_per_second(), 2);
  EXPECT_EQ(progress.estimate_remaining_time(), 16s);
}

TEST(RebalanceProgressTest, HasNoEstimateWhileEveryMoveFails) {
  RebalanceProgress progress;
  progress.add_sample(MonotonicTime(0s), make_status(100, 1000, 1, 50));
  pb::ClusterStatus status = make_status(80, 800, 2, 50);
  progress.add_sample(MonotonicTime(1s), status);
  status.mutable_moves(0)->set_error("unavailable");
  progress.add_sample(MonotonicTime(3s), status);
  EXPECT_TRUE(progress.is_blocked());
  EXPECT_EQ(progress.estimate_remaining_time(), std::nullopt);
  progress.add_sample(MonotonicTime(4s), make_status(80, 800, 2, 60));
  EXPECT_EQ(progress.estimate_remaining_time(), 16s);
}

TEST(RebalanceProgressTest, HasNoEstimateWhileASetOfTheMoveHasNoLeader) {
  for (const std::uint32_t set_id : {1, 2, 3}) {
    RebalanceProgress progress;
    progress.add_sample(MonotonicTime(0s), make_status(100, 1000, 1, 50));
    pb::ClusterStatus status = make_status(100, 800, 1, 250);
    status.mutable_moves(0)->set_source_set_id(1);
    status.mutable_moves(0)->set_destination_set_id(2);
    status.add_sets()->set_id(set_id);
    progress.add_sample(MonotonicTime(2s), status);
    EXPECT_EQ(progress.estimate_remaining_time().has_value(), set_id == 3) << set_id;
  }
}

TEST(RebalanceProgressTest, IgnoresACounterThatRestartsAndForgetsOldSamples) {
  RebalanceProgress progress;
  progress.add_sample(MonotonicTime(0s), make_status(100, 1000, 1, 0));
  progress.add_sample(MonotonicTime(1s), make_status(100, 100, 1, 900));
  progress.add_sample(MonotonicTime(100s), make_status(100, 100, 1, 0));
  progress.add_sample(MonotonicTime(110s), make_status(100, 50, 1, 50));
  EXPECT_EQ(progress.get_bytes_per_second(), 5);
}

}  // namespace
}  // namespace shoal
