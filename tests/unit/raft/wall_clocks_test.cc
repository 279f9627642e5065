#include "raft/wall_clocks.h"

#include <gtest/gtest.h>

namespace shoal::raft {
namespace {

constexpr Duration kTrueTime = 1'800'000'000s;
constexpr MonotonicTime kNow{100s};

TEST(WallClocks, UsesOwnClockIfThePeersConfirmIt) {
  WallClocks clocks;
  clocks.add_sample({1, kTrueTime - 1ms, kNow - 2ms, kNow});
  clocks.add_sample({2, kTrueTime + 1h, kNow - 2ms, kNow});
  EXPECT_EQ(clocks.get_agreed_time(kTrueTime, kNow), kTrueTime);
}

TEST(WallClocks, MajorityOverridesOwnClockAndReference) {
  for (const Duration error : {-1h, 1h}) {
    WallClocks clocks;
    clocks.add_sample({1, kTrueTime, kNow, kNow});
    clocks.add_sample({2, kTrueTime, kNow, kNow});
    clocks.set_reference(kTrueTime + error, kNow);
    EXPECT_EQ(clocks.get_agreed_time(kTrueTime + error, kNow), kTrueTime);
  }
}

TEST(WallClocks, DelayedRepliesDoNotConfirmAWrongClock) {
  WallClocks clocks;
  for (const std::uint64_t member_id : {1, 2}) clocks.add_sample({member_id, kTrueTime, kNow, kNow});
  for (const std::uint64_t member_id : {1, 2}) clocks.add_sample({member_id, kTrueTime, kNow, kNow + 3s});
  EXPECT_EQ(clocks.get_agreed_time(kTrueTime + 3s, kNow + 3s), kTrueTime + 3s);
  EXPECT_GE(clocks.get_agreed_time(kTrueTime, kNow + 3s), kTrueTime + 2700ms);
}

TEST(WallClocks, ReferenceDecidesBetweenTwoClocks) {
  for (const Duration error : {-1h, 1h}) {
    for (const bool is_own_clock_wrong : {false, true}) {
      WallClocks clocks;
      clocks.add_sample({1, is_own_clock_wrong ? kTrueTime : kTrueTime + error, kNow, kNow});
      clocks.set_reference(kTrueTime - 5s, kNow);
      EXPECT_EQ(clocks.get_agreed_time(is_own_clock_wrong ? kTrueTime + error : kTrueTime, kNow), kTrueTime);
    }
  }
}

}  // namespace
}  // namespace shoal::raft
