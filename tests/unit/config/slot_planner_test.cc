#include "control/config/slot_planner.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <cmath>
#include <iostream>

#include "unit/config/planned_volume.h"

namespace shoal {
namespace {

std::uint32_t count_moved_slots(const std::vector<pb::PlannedMove>& moves) {
  std::uint32_t slot_count = 0;
  for (const pb::PlannedMove& move : moves) slot_count += move.slot_count();
  return slot_count;
}

// The slots that change owner if each set has one interval and the new sets are inserted at even distances.
std::uint32_t count_moved_slots_with_single_intervals(std::uint32_t old_count, std::uint32_t new_count) {
  const std::uint32_t added_count = new_count - old_count;
  std::vector<SetId> owners;
  for (SetId set_id = 0, inserted_count = 0; set_id < old_count; ++set_id) {
    owners.push_back(set_id);
    if (2 * (set_id + 1) * added_count >= (2 * inserted_count + 1) * old_count) {
      owners.push_back(old_count + inserted_count++);
    }
  }
  std::uint32_t moved_count = 0;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    moved_count += owners.at(slot * new_count / kSlotCount) != slot * old_count / kSlotCount ? 1 : 0;
  }
  return moved_count;
}

std::vector<std::uint64_t> generate_weights() {
  return *rc::gen::nonEmpty(
      rc::gen::container<std::vector<std::uint64_t>>(rc::gen::inRange<std::uint64_t>(kGiB, 50000 * kGiB)));
}

// Returns a volume that was balanced before sets were added, drained and resized.
PlannedVolume generate_unbalanced_volume() {
  PlannedVolume volume(generate_weights());
  for (std::size_t index = 0; index < volume.get_shares().size(); ++index) {
    if (*rc::gen::inRange(0, 8) == 0)
      volume.set_weight(index, *rc::gen::element<std::uint64_t>(0, 900 * kGiB));
  }
  for (const std::uint64_t weight : generate_weights()) volume.add_set(weight);
  return volume;
}

TEST(SlotPlannerTest, BalancesAnyWeightsWithTheFewestSlots) {
  EXPECT_TRUE(rc::check([] {
    PlannedVolume volume = generate_unbalanced_volume();
    double exact_surplus = 0;
    for (const SetShare& share : volume.get_shares()) {
      exact_surplus += std::max(0.0, share.slot_count - volume.get_exact_share(share));
    }
    const std::vector<pb::PlannedMove> moves = plan_moves(volume.get_shares());
    RC_ASSERT(moves.size() < volume.get_shares().size());
    RC_ASSERT(count_moved_slots(moves) <= std::ceil(exact_surplus));
    for (const pb::PlannedMove& move : moves) volume.apply_move(move);
    RC_ASSERT(volume.is_within_one_slot_of_even());
    RC_ASSERT(plan_moves(volume.get_shares()).empty());
  }));
}

TEST(SlotPlannerTest, ReplanningAfterAnyMoveMovesNoSlotTwice) {
  EXPECT_TRUE(rc::check([] {
    PlannedVolume volume = generate_unbalanced_volume();
    std::vector<pb::PlannedMove> moves = plan_moves(volume.get_shares());
    while (!moves.empty()) {
      const pb::PlannedMove move = *rc::gen::elementOf(moves);
      const std::uint32_t expected_count = count_moved_slots(moves) - move.slot_count();
      volume.apply_move(move);
      moves = plan_moves(volume.get_shares());
      RC_ASSERT(count_moved_slots(moves) == expected_count);
    }
  }));
}

TEST(SlotPlannerTest, GrowthMovesSlotsOnlyToNewSets) {
  EXPECT_TRUE(rc::check([] {
    const auto old_count = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(1, 340));
    PlannedVolume volume(std::vector(old_count, kGiB));
    for (int count = *rc::gen::inRange(1, 20); count > 0; --count) volume.add_set(kGiB);
    for (const pb::PlannedMove& move : plan_moves(volume.get_shares())) {
      RC_ASSERT(move.source_set_id() <= old_count && move.destination_set_id() > old_count);
    }
  }));
}

// Prints the table in journal/placement.md.
TEST(SlotPlannerTest, FifteenGrowthStepsFrom133SetsStayNearTheMinimum) {
  constexpr std::uint32_t kAddedCount = 13;
  PlannedVolume volume(std::vector<std::uint64_t>(133, kGiB));
  for (int step_index = 0; step_index < 15; ++step_index) {
    const std::uint32_t old_count = volume.get_shares().size();
    const std::uint32_t new_count = old_count + kAddedCount;
    while (volume.get_shares().size() < new_count) volume.add_set(kGiB);
    const std::vector<pb::PlannedMove> moves = plan_moves(volume.get_shares());
    for (const pb::PlannedMove& move : moves) {
      EXPECT_GT(move.destination_set_id(), old_count);
      volume.apply_move(move);
    }
    const double min_count = double{kSlotCount} * kAddedCount / new_count;
    const std::uint32_t single_interval_count = count_moved_slots_with_single_intervals(old_count, new_count);
    EXPECT_LE(count_moved_slots(moves), 1.1 * min_count);
    EXPECT_GT(single_interval_count, 3 * count_moved_slots(moves));
    EXPECT_TRUE(volume.is_within_one_slot_of_even());
    std::cout << fmt::format("| {} to {} | {:.2f}% | {:.2f}% | {:.1f}% | {} | {} |\n", old_count, new_count,
                             100 * min_count / kSlotCount, 100.0 * count_moved_slots(moves) / kSlotCount,
                             100.0 * single_interval_count / kSlotCount, moves.size(),
                             volume.count_intervals());
  }
  EXPECT_LT(volume.count_intervals(), 4000);
}

}  // namespace
}  // namespace shoal
