#include "base/runtime/spinner.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

constexpr Duration kMaxDuration = 800us;

class SpinPolicyTest : public ::testing::Test {
 protected:
  void record_events(Duration work_duration, Duration wait_duration) {
    for (int count = 0; count < 300; ++count) {
      time_ += work_duration + wait_duration;
      policy_.record_wait(time_ - wait_duration, time_);
    }
  }

  SpinPolicy policy_{{.max_duration = kMaxDuration}};
  MonotonicTime time_ = MonotonicTime() + 1h;
};

TEST_F(SpinPolicyTest, SpinsWhileEventsAreFrequent) {
  EXPECT_EQ(policy_.get_spin_duration(time_, false), 0s);
  record_events(20us, 300us);
  EXPECT_EQ(policy_.get_spin_duration(time_, false), kMaxDuration);
  record_events(20us, 10ms);
  EXPECT_EQ(policy_.get_spin_duration(time_, false), 0s);
}

TEST_F(SpinPolicyTest, SpinsForAnExpectedCompletionAtAnyEventRate) {
  record_events(20us, 10ms);
  EXPECT_EQ(policy_.get_spin_duration(time_, true), kMaxDuration);
}

TEST_F(SpinPolicyTest, SpinsBrieflyIfALongSpinWouldMissTheEvent) {
  record_events(20us, kMaxDuration * 3 / 2);
  EXPECT_EQ(policy_.get_spin_duration(time_, false), kMaxDuration / 4);
}

TEST_F(SpinPolicyTest, BusyThreadDoesNotSpin) {
  record_events(300us, 100us);
  EXPECT_EQ(policy_.get_spin_duration(time_, true), 0s);
}

TEST_F(SpinPolicyTest, SpinningIsOffByDefault) {
  policy_ = SpinPolicy();
  record_events(0us, 1us);
  EXPECT_EQ(policy_.get_spin_duration(time_, false), 0s);
  EXPECT_EQ(policy_.get_spin_duration(time_, true), 0s);
}

TEST_F(SpinPolicyTest, DaemonSpinsOnlyForAWriteByDefault) {
  policy_ = SpinPolicy(make_daemon_spin_options(0s));
  record_events(20us, 300us);
  EXPECT_EQ(policy_.get_spin_duration(time_, false), 0s);
  EXPECT_EQ(policy_.get_spin_duration(time_, true), kMaxDuration);
}

TEST_F(SpinPolicyTest, RecurringContentionDoublesThePause) {
  record_events(20us, 300us);
  for (const Duration expected_pause : {1ms, 2ms, 4ms}) {
    policy_.record_contention(time_, time_ + 3ms);
    time_ += 3ms + expected_pause;
    EXPECT_EQ(policy_.get_spin_duration(time_ - 1ns, false), 0s);
    EXPECT_EQ(policy_.get_spin_duration(time_, false), kMaxDuration);
  }
}

}  // namespace
}  // namespace shoal
