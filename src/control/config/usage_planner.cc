#include "control/config/usage_planner.h"

#include <algorithm>
#include <cmath>

#include "base/common/units.h"

namespace shoal {
namespace {

// A move may miss its expected bytes by this part of a mean set's bytes, or by the minimum.
constexpr double kTolerance = 0.01;
constexpr double kMinToleranceBytes = 256 * kKiB;
// A heavy slot holds at least half the tolerance, and this multiple of a mean slot.
constexpr double kHeavySlotFactor = 4;
constexpr std::uint32_t kMaxHeavySlotCountPerMove = 16;
// Leveling concerns the sets that are further than this from their share.
constexpr double kLevelDeviation = 0.03;

std::size_t count_intervals(const SlotMap& slot_map) {
  std::size_t interval_count = 0;
  slot_map.visit(kAllSlots, [&](Interval /*slots*/, const SlotOwner& /*owner*/) { ++interval_count; });
  return interval_count;
}

}  // namespace

UsagePlanner::UsagePlanner(const SlotUsage& usage, SlotMap slot_map, std::span<const SetShare> shares)
    : usage_(usage), slot_map_(std::move(slot_map)), remaining_moves_(plan_moves(shares)) {
  const double total_bytes = sum_bytes(kAllSlots);
  tolerance_bytes_ =
      std::max(kMinToleranceBytes, kTolerance * total_bytes / static_cast<double>(shares.size()));
  heavy_slot_bytes_ = count_intervals(slot_map_) < kMaxUsageIntervalCount
                          ? std::max(tolerance_bytes_ / 2, kHeavySlotFactor * total_bytes / kSlotCount)
                          : INFINITY;
  std::map<SetId, SlotSet> slots_by_owner = slot_map_.group_by_owner(kAllSlots);
  const std::vector<std::uint32_t> target_counts = compute_target_counts(shares);
  for (std::size_t index = 0; index < shares.size(); ++index) {
    SetUsage& set = sets_[shares[index].set_id];
    set.slots = std::move(slots_by_owner[shares[index].set_id]);
    set.share_bytes = total_bytes * target_counts[index] / kSlotCount;
    set.excess_bytes = sum_bytes(set.slots) - set.share_bytes;
    for (const Interval& interval : set.slots.get_intervals()) {
      for (Slot slot = interval.begin; slot < interval.end; ++slot) {
        if (is_heavy(slot)) set.heavy_slots.push_back(slot);
      }
    }
    std::ranges::sort(set.heavy_slots, std::greater(),
                      [&](Slot slot) { return std::pair(usage[slot], slot); });
  }
}

double UsagePlanner::sum_bytes(const SlotSet& slots) const {
  std::uint64_t byte_count = 0;
  for (const Interval& interval : slots.get_intervals()) {
    for (Slot slot = interval.begin; slot < interval.end; ++slot) byte_count += usage_[slot];
  }
  return static_cast<double>(byte_count);
}

SlotSet UsagePlanner::assign_slots(const pb::PlannedMove& move) {
  SetUsage& source = sets_.at(move.source_set_id());
  const double expected_bytes = compute_expected_bytes(move);
  SlotSet slots = select_slots(slot_map_, source.slots, move.slot_count());
  if (const double error = std::abs(sum_bytes(slots) - expected_bytes); error > tolerance_bytes_) {
    SlotSet alternative = select_by_usage(source, move.slot_count(), expected_bytes);
    if (alternative.count_values() == move.slot_count() &&
        std::abs(sum_bytes(alternative) - expected_bytes) < error) {
      slots = std::move(alternative);
    }
  }
  source.excess_bytes -= sum_bytes(slots);
  sets_.at(move.destination_set_id()).excess_bytes += sum_bytes(slots);
  std::erase_if(remaining_moves_, [&](const pb::PlannedMove& other) {
    return other.source_set_id() == move.source_set_id() &&
           other.destination_set_id() == move.destination_set_id();
  });
  return slots;
}

// Each source would give its excess, divided among its moves by their slot counts. What the destination would
// then lack, or have too much, is divided among its sources and itself.
double UsagePlanner::compute_expected_bytes(const pb::PlannedMove& move) const {
  std::map<SetId, double> outgoing_counts;
  for (const pb::PlannedMove& other : remaining_moves_)
    outgoing_counts[other.source_set_id()] += other.slot_count();
  const auto get_offered_bytes = [&](const pb::PlannedMove& other) {
    return std::max(0.0, sets_.at(other.source_set_id()).excess_bytes) * other.slot_count() /
           outgoing_counts.at(other.source_set_id());
  };
  double missing_bytes = -sets_.at(move.destination_set_id()).excess_bytes;
  double incoming_count = 0;
  for (const pb::PlannedMove& other : remaining_moves_) {
    if (other.destination_set_id() != move.destination_set_id()) continue;
    missing_bytes -= get_offered_bytes(other);
    incoming_count += other.slot_count();
  }
  const double expected_bytes =
      get_offered_bytes(move) + missing_bytes * move.slot_count() / (incoming_count + move.slot_count());
  const double source_excess = sets_.at(move.source_set_id()).excess_bytes;
  if (source_excess >= 0) return expected_bytes;
  // A source below its share must not end below the destination, or leveling would move the bytes back.
  return std::min(expected_bytes, (source_excess - sets_.at(move.destination_set_id()).excess_bytes) / 2);
}

// Takes light slots in the order of select_slots, and heavy ones in place of the last of them. Returns fewer
// than `slot_count` if the source has too few light slots.
SlotSet UsagePlanner::select_by_usage(const SetUsage& source, std::uint32_t slot_count,
                                      double expected_bytes) const {
  const auto select_light_slots = [&](std::uint64_t light_count) {
    SlotSet slots;
    for (const Interval& interval : sort_intervals_by_length(slot_map_, source.slots)) {
      for (Slot end = interval.end; end > interval.begin && light_count > 0; --end) {
        if (is_heavy(end - 1)) continue;
        slots.add(end - 1);
        --light_count;
      }
    }
    return slots;
  };
  SlotSet slots =
      select_heavy_slots(source, slot_count, expected_bytes - sum_bytes(select_light_slots(slot_count)));
  slots.add(select_light_slots(slot_count - slots.count_values()));
  return slots;
}

SlotSet UsagePlanner::select_heavy_slots(const SetUsage& source, std::uint32_t max_slot_count,
                                         double expected_bytes) const {
  SlotSet slots;
  for (const Slot slot : source.heavy_slots) {
    if (expected_bytes <= tolerance_bytes_ / 2 ||
        slots.count_values() == std::min(max_slot_count, kMaxHeavySlotCountPerMove))
      break;
    if (static_cast<double>(usage_[slot]) > expected_bytes + tolerance_bytes_ / 2) continue;
    slots.add(slot);
    expected_bytes -= static_cast<double>(usage_[slot]);
  }
  return slots;
}

std::vector<LevelingMove> UsagePlanner::plan_leveling_moves() const {
  std::vector<SetId> set_ids;  // The fullest first.
  for (const auto& [set_id, set] : sets_) {
    if (set.share_bytes > 0) set_ids.push_back(set_id);
  }
  std::ranges::sort(set_ids, std::greater(),
                    [this](SetId set_id) { return std::pair(sets_.at(set_id).excess_bytes, set_id); });
  const auto is_level = [](const SetUsage& set) {
    return std::abs(set.excess_bytes) <= kLevelDeviation * set.share_bytes;
  };
  std::vector<LevelingMove> moves;
  while (!set_ids.empty()) {
    const SetId destination_id = set_ids.back();
    const SetUsage& destination = sets_.at(destination_id);
    set_ids.pop_back();
    for (auto source_id = set_ids.begin(); source_id != set_ids.end(); ++source_id) {
      const SetUsage& source = sets_.at(*source_id);
      if (is_level(source) && is_level(destination)) continue;
      SlotSet slots = select_heavy_slots(source, kMaxHeavySlotCountPerMove,
                                         (source.excess_bytes - destination.excess_bytes) / 2);
      if (slots.empty()) continue;
      moves.push_back({*source_id, destination_id, std::move(slots)});
      set_ids.erase(source_id);
      break;
    }
  }
  return moves;
}

}  // namespace shoal
