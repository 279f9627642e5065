#include "state/namespace/logical_clock.h"

#include <gtest/gtest.h>

#include <random>

#include "state/namespace/set_state.h"

namespace shoal {
namespace {

constexpr Duration kTrueTime = 1'800'000'000s;
constexpr Duration kFutureTime = kTrueTime + std::chrono::years(10) + 1234ms;

// Returns the file time of a command.
Duration apply_command(pb::SetCounters& counters, Duration agreed_time, Timestamp observed_clock = 0,
                       std::uint32_t command_version = kCommandVersion) {
  pb::SetCommand command;
  command.set_version(command_version);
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

TEST(LogicalClock, EntriesOfCommandVersion3RetryTheAlignmentEvery30Seconds) {
  pb::SetCounters left;
  pb::SetCounters right;
  for (Duration elapsed{}; elapsed < 10min; elapsed += 1s) {
    apply_command(left, kTrueTime + elapsed, right.clock(), 3);
    apply_command(right, kTrueTime + elapsed + 2s, left.clock(), 3);
  }
  EXPECT_EQ(Duration(right.clock_offset()), 10min / 30s * 4s);
}

// Each change of an offset costs marks in every catalog with an undo window.
TEST(LogicalClock, ConstantSkewRarelyChangesTheOffsets) {
  for (unsigned seed = 1; seed <= 40; ++seed) {
    std::mt19937 random(seed);
    std::vector<pb::SetCounters> sets(2 + seed % 5);
    std::vector<Duration> skews{0s, 2s};
    while (skews.size() < sets.size()) skews.emplace_back(random() % 4000 * 1ms);
    int change_count = 0;
    Duration time = kTrueTime;
    // Each set polls the home, which is the first set.
    const auto poll_home = [&](Duration duration) {
      for (const Duration end_time = time + duration; time < end_time; time += 2s) {
        const Timestamp previous_offset = sets[0].clock_offset();
        for (std::size_t index = 1; index < sets.size(); ++index) {
          apply_command(sets[index], time + skews[index]);
          apply_command(sets[0], time + skews[0], sets[index].clock());
          apply_command(sets[index], time + skews[index], sets[0].clock());
        }
        change_count += sets[0].clock_offset() != previous_offset;
      }
    };
    poll_home(24h);
    EXPECT_LE(change_count, 30) << "seed=" << seed;
    std::ranges::fill(skews, 0s);
    poll_home(1min);
    for (const pb::SetCounters& set : sets)
      EXPECT_EQ(set.clock_offset(), sets[0].clock_offset()) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace shoal
