#include "control/config/slot_planner.h"

#include <algorithm>
#include <tuple>

namespace shoal {

std::vector<std::uint32_t> compute_target_counts(std::span<const SetShare> shares) {
  __uint128_t total_weight = 0;
  for (const SetShare& share : shares) total_weight += share.weight;
  SHOAL_CHECK(total_weight > 0);

  std::vector<std::uint32_t> targets;
  std::vector<std::size_t> fractional_indexes;
  std::uint32_t unassigned_count = kSlotCount;
  for (const SetShare& share : shares) {
    const __uint128_t scaled_weight = __uint128_t{share.weight} * kSlotCount;
    if (scaled_weight % total_weight != 0) fractional_indexes.push_back(targets.size());
    unassigned_count -= targets.emplace_back(scaled_weight / total_weight);
  }
  // Rounding up saves a moved slot for a set above its floor, and adds no move for a set below it.
  std::ranges::sort(fractional_indexes, {}, [&](std::size_t index) {
    return std::tuple(shares[index].slot_count <= targets[index], shares[index].slot_count == targets[index],
                      index);
  });
  for (const std::size_t index : std::span(fractional_indexes).first(unassigned_count)) ++targets[index];
  return targets;
}

std::vector<pb::PlannedMove> plan_moves(std::span<const SetShare> shares) {
  const std::vector<std::uint32_t> targets = compute_target_counts(shares);
  std::vector<std::int64_t> surpluses(shares.size());
  for (std::size_t index = 0; index < shares.size(); ++index) {
    surpluses[index] = std::int64_t{shares[index].slot_count} - targets[index];
  }
  std::vector<pb::PlannedMove> moves;
  std::size_t destination = 0;
  for (std::size_t source = 0; source < shares.size(); ++source) {
    while (surpluses[source] > 0) {
      while (surpluses.at(destination) >= 0) ++destination;
      const std::int64_t slot_count = std::min(surpluses[source], -surpluses[destination]);
      surpluses[source] -= slot_count;
      surpluses[destination] += slot_count;
      pb::PlannedMove& move = moves.emplace_back();
      move.set_source_set_id(shares[source].set_id);
      move.set_destination_set_id(shares[destination].set_id);
      move.set_slot_count(slot_count);
    }
  }
  return moves;
}

std::vector<Interval> sort_intervals_by_length(const SlotMap& slot_map, const SlotSet& slots) {
  std::vector<Interval> intervals;
  slot_map.visit(slots, [&](Interval interval, const SlotOwner&) { intervals.push_back(interval); });
  std::ranges::sort(intervals, {}, [](Interval interval) {
    return std::tuple(interval.end - interval.begin, interval.begin);
  });
  return intervals;
}

SlotSet select_slots(const SlotMap& slot_map, const SlotSet& owned_slots, std::uint32_t slot_count) {
  SlotSet selected;
  for (const Interval& interval : sort_intervals_by_length(slot_map, owned_slots)) {
    const std::uint32_t length = std::min(slot_count, interval.end - interval.begin);
    selected.add({interval.end - length, interval.end});
    slot_count -= length;
  }
  return selected;
}

}  // namespace shoal
