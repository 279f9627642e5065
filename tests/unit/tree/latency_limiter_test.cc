#include "tools/tree/latency_limiter.h"

#include <gtest/gtest.h>

#include "simulator/simulated_event_loop.h"

namespace shoal::tree {
namespace {

// 1,024 workers call a set that serves 10,000 operations a second in the order of their arrival.
class LatencyLimiterTest : public testing::Test {
 protected:
  static constexpr int kWorkerCount = 1024;
  static constexpr Duration kServiceTime = 100us;

  void start_workers() {
    for (int index = 0; index < kWorkerCount; ++index) workers_.spawn(run_worker());
  }

  Task<> run_worker() {
    while (!is_stopping_) {
      const LatencyLimiter::Permit permit = co_await limiter_.acquire_permit();
      const bool waits_for_lease = ++started_count_ % lease_wait_period_ == 0;
      idle_time_ = std::max(idle_time_, loop_.now()) + kServiceTime;
      total_queue_delay_ += idle_time_ - loop_.now();
      co_await sleep_for(loop_, idle_time_ - loop_.now() + (waits_for_lease ? 1s : round_trip_time_));
      ++finished_count_;
    }
  }

  void expect_busy_set_with_short_queue() {
    scheduler_.run_for(5s);
    finished_count_ = 0;
    total_queue_delay_ = 0s;
    scheduler_.run_for(5s);
    EXPECT_GT(finished_count_, 45'000);
    EXPECT_LT(total_queue_delay_ / finished_count_, 2 * LatencyLimiter::kTargetQueueDelay);
  }

  void TearDown() override {
    is_stopping_ = true;
    EXPECT_TRUE(scheduler_.run_until([this] { return workers_.empty(); }, 1h));
  }

  simulator::Scheduler scheduler_{1};
  simulator::SimulatedEventLoop loop_{scheduler_, "command", 0};
  LatencyLimiter limiter_{loop_};
  Duration round_trip_time_ = 2ms;
  int lease_wait_period_ = std::numeric_limits<int>::max();
  MonotonicTime idle_time_;  // Of the set.
  Duration total_queue_delay_{};
  int started_count_ = 0;
  int finished_count_ = 0;
  bool is_stopping_ = false;
  TaskScope workers_;
};

TEST_F(LatencyLimiterTest, KeepsTheSetBusyWithAShortQueue) {
  start_workers();
  expect_busy_set_with_short_queue();
}

TEST_F(LatencyLimiterTest, FollowsChangesOfTheRoundTripTime) {
  start_workers();
  for (const Duration round_trip_time : {2ms, 50ms, 1ms}) {
    SCOPED_TRACE(round_trip_time / 1ms);
    round_trip_time_ = round_trip_time;
    expect_busy_set_with_short_queue();
  }
}

TEST_F(LatencyLimiterTest, DoesNotSlowDownForOperationsThatWaitForALease) {
  lease_wait_period_ = 100;
  start_workers();
  scheduler_.run_for(10s);
  EXPECT_GT(finished_count_, 80'000);
}

TEST_F(LatencyLimiterTest, OverlapsTheWaitsOfAnOutageAndRecovers) {
  round_trip_time_ = 1min;
  start_workers();
  scheduler_.run_for(30s);
  EXPECT_EQ(started_count_, kWorkerCount);
  round_trip_time_ = 2ms;
  scheduler_.run_for(1min);
  expect_busy_set_with_short_queue();
}

}  // namespace
}  // namespace shoal::tree
