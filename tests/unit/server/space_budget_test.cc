#include "server/admission/space_budget.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

constexpr std::int64_t kShareBytes = 4 * kMiB;
constexpr std::int64_t kReserveBytes = 16 * kShareBytes;
constexpr SpaceCost kOverwrite{.space_class = SpaceClass::kWriteback, .data_bytes = kShareBytes};
constexpr SpaceCost kHoleFill{
    .space_class = SpaceClass::kWriteback, .data_bytes = kShareBytes, .growth_bytes = kShareBytes};

// A disk without garbage and with an empty index.
StorageSpace make_space(std::int64_t usable_bytes) {
  const auto free_bytes = static_cast<std::uint64_t>(kReserveBytes + usable_bytes);
  return {.available_bytes = free_bytes,
          .free_bytes = free_bytes,
          .usable_bytes = usable_bytes,
          .writable_bytes = usable_bytes + kReserveBytes / 4};
}

class SpaceBudgetTest : public testing::Test {
 protected:
  bool is_admitted(const SpaceCost& cost, std::int64_t usable_bytes) {
    return budget.find_shortage(cost, make_space(usable_bytes), now).is_empty();
  }

  SpaceBudget budget;
  MonotonicTime now{1h};
};

TEST_F(SpaceBudgetTest, NewDataLeavesTheReserveAndTheReservations) {
  const SpaceCost cost{.space_class = SpaceClass::kNewData, .data_bytes = 100};
  EXPECT_FALSE(is_admitted(cost, 99));
  {
    const SpaceBudget::Reservation reservation = budget.reserve_space(cost, now);
    EXPECT_FALSE(is_admitted(cost, 199));
  }
  EXPECT_TRUE(is_admitted(cost, 100));
}

TEST_F(SpaceBudgetTest, OverwritesAndHolesHaveSeparateParts) {
  EXPECT_TRUE(is_admitted(kOverwrite, 0));
  EXPECT_TRUE(is_admitted(kHoleFill, -2 * kShareBytes));
  budget.reserve_space(kHoleFill, now);
  now += 10s;
  EXPECT_FALSE(is_admitted(kHoleFill, -kShareBytes));
  EXPECT_TRUE(is_admitted(kOverwrite, -3 * kShareBytes));
  // A removal has returned the space.
  EXPECT_TRUE(is_admitted(kHoleFill, 0));
}

TEST_F(SpaceBudgetTest, GrowthCountsBeforeItIsReported) {
  EXPECT_TRUE(is_admitted(kHoleFill, 0));
  budget.reserve_space(kHoleFill, now);
  EXPECT_FALSE(is_admitted(kHoleFill, 0));
}

TEST_F(SpaceBudgetTest, ANewLeaderTakesTheUsedReserveForGrowth) {
  EXPECT_FALSE(is_admitted(kHoleFill, -kShareBytes));
}

TEST_F(SpaceBudgetTest, OverwritesWaitWhileANewLeaderMeasuresGrowth) {
  EXPECT_TRUE(is_admitted(kOverwrite, -2 * kShareBytes));
  for (std::int64_t used_bytes = 2 * kShareBytes; used_bytes > 0; used_bytes -= kShareBytes / 8, now += 1s) {
    EXPECT_TRUE(budget.find_shortage(kHoleFill, make_space(-used_bytes), now).awaits_measurement);
    EXPECT_FALSE(is_admitted(kOverwrite, -used_bytes));
  }
  EXPECT_TRUE(is_admitted(kHoleFill, 0));
  now += 5s;
  EXPECT_TRUE(is_admitted(kOverwrite, -2 * kShareBytes));
  EXPECT_TRUE(is_admitted(kHoleFill, -2 * kShareBytes));
}

TEST_F(SpaceBudgetTest, ConfirmedGrowthDoesNotDelayOverwritesAgain) {
  for (int second = 0; second < 30; ++second, now += 1s) {
    const SpaceShortage shortage = budget.find_shortage(kHoleFill, make_space(-kShareBytes), now);
    EXPECT_EQ(shortage.growth_bytes, kShareBytes);
    EXPECT_EQ(shortage.awaits_measurement, second < 10);
    EXPECT_EQ(is_admitted(kOverwrite, -kShareBytes), second >= 10);
  }
}

TEST_F(SpaceBudgetTest, OnlyAFullSetRefusesStoresToLargeHoles) {
  const SpaceCost large_holes{.space_class = SpaceClass::kRewrite, .hole_bytes = 1000 * kReserveBytes};
  EXPECT_TRUE(is_admitted(large_holes, kShareBytes));
  EXPECT_FALSE(is_admitted(large_holes, 0));
  EXPECT_TRUE(is_admitted({.space_class = SpaceClass::kRewrite, .hole_bytes = kShareBytes}, 0));
}

TEST_F(SpaceBudgetTest, RefusesALeaseIfNoWritebackCouldFollow) {
  const SpaceCost cost{.space_class = SpaceClass::kRewrite, .hole_bytes = 0};
  EXPECT_TRUE(is_admitted(cost, -4 * kShareBytes));
  EXPECT_FALSE(is_admitted(cost, -6 * kShareBytes));
  EXPECT_TRUE(is_admitted({.space_class = SpaceClass::kRewrite}, -6 * kShareBytes));
}

TEST_F(SpaceBudgetTest, RecordsCountUntilTheyAreReported) {
  const SpaceCost cost{.space_class = SpaceClass::kRewrite, .record_bytes = kShareBytes};
  EXPECT_TRUE(is_admitted(cost, 0));
  budget.reserve_space({.space_class = SpaceClass::kCompletion, .record_bytes = 2 * kShareBytes}, now);
  now += 1500ms;
  EXPECT_EQ(budget.find_shortage(cost, make_space(0), now), SpaceShortage{.awaits_reports = true});
  now += 1s;
  EXPECT_TRUE(is_admitted(cost, 0));
}

TEST_F(SpaceBudgetTest, RewritesLeaveSpaceForRemovals) {
  EXPECT_FALSE(is_admitted({.space_class = SpaceClass::kRewrite, .record_bytes = 1}, -10 * kShareBytes));
  EXPECT_TRUE(
      is_admitted({.space_class = SpaceClass::kPartialRemoval, .record_bytes = 1}, -10 * kShareBytes));
  EXPECT_TRUE(
      is_admitted({.space_class = SpaceClass::kCompletion, .record_bytes = kReserveBytes}, -kReserveBytes));
}

}  // namespace
}  // namespace shoal
