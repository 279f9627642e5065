#include "control/config/usage_planner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <iostream>
#include <numeric>
#include <random>

#include "base/common/units.h"
#include "unit/config/planned_volume.h"

namespace shoal {
namespace {

constexpr std::uint64_t kFileSize = 4 * kKiB;

// Directory r has a part of the files in proportion to 1/r. The first 2,048 of them are in its home slot.
SlotUsage generate_usage(std::uint64_t file_count, int directory_count, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  SlotUsage usage(kSlotCount);
  const double weight_sum = std::log(directory_count) + 0.577;
  for (int rank = 1; rank <= directory_count; ++rank) {
    const auto size = static_cast<std::uint64_t>(static_cast<double>(file_count) / weight_sum / rank);
    usage[random() % kSlotCount] += std::min<std::uint64_t>(size, 2048) * kFileSize;
    for (std::uint64_t index = 2048; index < size; ++index) usage[random() % kSlotCount] += kFileSize;
  }
  return usage;
}

// Moves slots as the controller does, and counts the moved bytes.
class UsedVolume : public PlannedVolume {
 public:
  UsedVolume(const std::vector<std::uint64_t>& weights, SlotUsage usage)
      : PlannedVolume(weights), usage_(std::move(usage)) {}

  // Both return the moved bytes, as a part of all.
  double run_rebalance() {
    double moved_part = 0;
    for (auto moves = plan_moves(get_shares()); !moves.empty(); moves = plan_moves(get_shares())) {
      const SlotSet slots = make_planner().assign_slots(moves.front());
      moved_part += get_part(slots);
      apply_move(moves.front(), slots);
    }
    return moved_part;
  }

  double run_leveling() {
    double moved_part = 0;
    for (int round = 0; round < 8; ++round) {
      for (const LevelingMove& move : make_planner().plan_leveling_moves()) {
        moved_part += get_part(move.slots);
        move_slots(move.source_set_id, move.destination_set_id, move.slots);
      }
      moved_part += run_rebalance();
    }
    return moved_part;
  }

  void add_sets(int set_count) {
    for (int index = 0; index < set_count; ++index) add_set(kGiB);
  }

  [[nodiscard]] double get_max_deviation() const {
    double deviation = 0;
    for (const auto& [set_id, slots] : get_slot_map().group_by_owner(kAllSlots)) {
      deviation = std::max(
          deviation, std::abs(get_part(slots) * kSlotCount / get_exact_share(get_shares()[set_id - 1]) - 1));
    }
    return deviation;
  }

  [[nodiscard]] UsagePlanner make_planner() const { return {usage_, get_slot_map(), get_shares()}; }

 private:
  [[nodiscard]] double get_part(const SlotSet& slots) const {
    double byte_count = 0;
    for (const Interval& interval : slots.get_intervals()) {
      byte_count =
          std::accumulate(usage_.begin() + interval.begin, usage_.begin() + interval.end, byte_count);
    }
    return byte_count / std::accumulate(usage_.begin(), usage_.end(), 0.0);
  }

  SlotUsage usage_;
};

// Prints a table of journal/placement.md.
TEST(UsagePlannerTest, LevelSetsEndWithinFivePercentAfterGrowthThatMovesTheMinimum) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const int set_count = seed <= 8 ? 10 : 133;
    const int added_count = set_count / 10;
    UsedVolume volume(std::vector(set_count, kGiB),
                      generate_usage(40'000 * set_count, 100 * set_count, seed));
    const double initial_deviation = volume.get_max_deviation();
    UsedVolume uneven_volume = volume;
    uneven_volume.add_sets(added_count);
    uneven_volume.run_rebalance();
    const double leveled_part = volume.run_leveling();
    const double level_deviation = volume.get_max_deviation();
    volume.add_sets(added_count);
    const double moved_over_minimum = volume.run_rebalance() * (set_count + added_count) / added_count;
    EXPECT_LE(moved_over_minimum, 1.1);
    EXPECT_LE(volume.get_max_deviation(), 0.05);
    EXPECT_TRUE(volume.is_within_one_slot_of_even());
    EXPECT_LE(volume.count_intervals(), 20 * set_count);
    std::cout << fmt::format("| {} | {:.1f}% | {:.1f}% | {:.1f}% | {:.1f}% | {:.1f}% | {:.2f} | {} |\n",
                             set_count, 100 * initial_deviation, 100 * uneven_volume.get_max_deviation(),
                             100 * leveled_part, 100 * level_deviation, 100 * volume.get_max_deviation(),
                             moved_over_minimum, volume.count_intervals());
  }
}

TEST(UsagePlannerTest, LevelsByWeightAndDrainsEverySlot) {
  UsedVolume volume({kGiB, 2 * kGiB, kGiB, 3 * kGiB}, generate_usage(300'000, 1000, 1));
  volume.run_leveling();
  EXPECT_LE(volume.get_max_deviation(), 0.03);
  volume.set_weight(1, 0);
  volume.run_rebalance();
  EXPECT_TRUE(volume.is_within_one_slot_of_even());
  EXPECT_LE(volume.get_max_deviation(), 0.05);
}

TEST(UsagePlannerTest, UniformOrEmptySlotsMoveAsWithoutUsage) {
  for (const std::uint64_t slot_bytes : {std::uint64_t{0}, 200 * kGiB}) {
    UsedVolume volume(std::vector(10, kGiB), SlotUsage(kSlotCount, slot_bytes));
    EXPECT_TRUE(volume.make_planner().plan_leveling_moves().empty());
    volume.add_sets(3);
    PlannedVolume expected_volume = volume;
    for (const pb::PlannedMove& move : plan_moves(volume.get_shares())) expected_volume.apply_move(move);
    volume.run_rebalance();
    EXPECT_EQ(volume.get_slot_map().group_by_owner(kAllSlots),
              expected_volume.get_slot_map().group_by_owner(kAllSlots));
  }
}

TEST(UsagePlannerTest, DoesNotMoveASlotThatWouldMakeItsDestinationAsUneven) {
  SlotUsage usage(kSlotCount, kFileSize);
  usage[7] = kGiB;
  EXPECT_TRUE(UsedVolume(std::vector(4, kGiB), usage).make_planner().plan_leveling_moves().empty());
}

// One slot of set 1 leaves every other set far below its share.
TEST(UsagePlannerTest, RestoringSlotCountsDoesNotReturnALeveledSlot) {
  SlotUsage usage(kSlotCount);
  usage[7] = 98 * kMiB;
  usage[kSlotCount / 2] = usage[kSlotCount / 2 + 7] = kMiB;
  UsedVolume volume(std::vector(3, kGiB), usage);
  EXPECT_DOUBLE_EQ(volume.run_leveling(), 0.01);
  EXPECT_TRUE(volume.make_planner().plan_leveling_moves().empty());
}

TEST(UsagePlannerTest, DoesNotSplitALayoutThatHasTooManyIntervals) {
  UsedVolume volume(std::vector(10, kGiB), generate_usage(400'000, 1000, 1));
  EXPECT_FALSE(volume.make_planner().plan_leveling_moves().empty());
  for (Slot slot = 0; slot < kMaxUsageIntervalCount; ++slot) {
    const SetId owner_id = volume.get_slot_map().find_owner(slot).set_id;
    volume.move_slots(owner_id, owner_id, SlotSet(Interval{slot, slot + 1}));
  }
  EXPECT_TRUE(volume.make_planner().plan_leveling_moves().empty());
}

}  // namespace
}  // namespace shoal
