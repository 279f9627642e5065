#include "state/namespace/logical_clock.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

constexpr Duration kTrueTime = 1'800'000'000s;
constexpr Duration kFutureTime = kTrueTime + std::chrono::years(10) + 1234ms;

// Returns the file time of a command.
Duration apply_command(pb::SetCounters& counters, Duration agreed_time, Timestamp observed_clock = 0) {
  pb::SetCommand command;
  command.set_agreed_time(agreed_time.count());
  command.mutable_request()->set_clock(observed_clock);
  const Timestamp previous_clock = counters.clock();
  advance_clock(counters, command);
  EXPECT_GT(counters.clock(), std::max(previous_clock, observed_clock));
  return Duration(to_file_time(counters, counters.clock()));
}

TEST(LogicalClock, FileTimeStaysNearTheAgreedTimeWhateverARequestClaims) {
  for (Duration lead = 0s; lead < 10s; lead += 70ms) {
    pb::SetCounters counters;
    for (const Duration claimed_time : {kTrueTime + lead, kTrueTime + 3 * lead, kFutureTime + lead}) {
      const Duration file_time = apply_command(counters, kTrueTime, claimed_time.count());
      EXPECT_GE(file_time, kTrueTime);
      EXPECT_LE(file_time, kTrueTime + kMaxClockLead);
    }
  }
}

TEST(LogicalClock, ClockThatAnEarlierReleaseRaisedRecovers) {
  pb::SetCounters counters;
  pb::SetCommand old_command;
  for (const Duration wall_time : {kFutureTime, kTrueTime}) {
    old_command.set_wall_time(wall_time.count());
    advance_clock(counters, old_command);
  }
  EXPECT_EQ(to_file_time(counters, counters.clock()), kFutureTime.count() + 1);
  EXPECT_LE(apply_command(counters, kTrueTime + 1s), kTrueTime + 1s + kMaxClockLead);
  EXPECT_EQ(apply_command(counters, kTrueTime + 2s), kTrueTime + 2s);
}

TEST(LogicalClock, CommitFromBeforeAnOffsetChangeKeepsARecentFileTime) {
  pb::SetCounters counters;
  apply_command(counters, kTrueTime);
  const Timestamp commit_timestamp = counters.clock();
  apply_command(counters, kTrueTime + 5ms, kFutureTime.count());
  EXPECT_EQ(Duration(to_file_time(counters, commit_timestamp)), kTrueTime + 5ms);
}

TEST(LogicalClock, SetsThatDisagreeDoNotRaiseEachOtherWithoutBound) {
  pb::SetCounters left;
  pb::SetCounters right;
  for (Duration elapsed{}; elapsed < 10min; elapsed += 10ms) {
    apply_command(left, kTrueTime + elapsed, right.clock());
    apply_command(right, kTrueTime + elapsed + 2s, left.clock());
  }
  EXPECT_LT(Duration(right.clock()), kTrueTime + 15min);
}

}  // namespace
}  // namespace shoal
