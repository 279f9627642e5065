// Shares the slots out by weight with the fewest moves. Pure functions: journal/placement.md has figures.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/config.pb.h"
#include "protocol/slot_map.h"

namespace shoal {

struct SetShare {
  SetId set_id = kNoSet;
  std::uint64_t weight = 0;  // 0 for a set that must give up every slot.
  std::uint32_t slot_count = 0;
};

// Returns each set's proportional share of kSlotCount, rounded up or down, whichever moves fewer slots.
// Requires a positive total weight.
std::vector<std::uint32_t> compute_target_counts(std::span<const SetShare> shares);

// Returns moves from the sets above their targets to those below, fewer than there are sets. Planning again
// after any of them have been made gives the same targets. Requires that the slot counts sum to kSlotCount.
std::vector<pb::PlannedMove> plan_moves(std::span<const SetShare> shares);

// Returns the intervals of `slot_map` within `slots`, the shortest first.
std::vector<Interval> sort_intervals_by_length(const SlotMap& slot_map, const SlotSet& slots);

// Chooses `slot_count` of `owned_slots`: the shortest intervals of `slot_map`, of which at most one is split.
SlotSet select_slots(const SlotMap& slot_map, const SlotSet& owned_slots, std::uint32_t slot_count);

}  // namespace shoal
