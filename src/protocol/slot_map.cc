#include "protocol/slot_map.h"

#include <algorithm>
#include <tuple>

namespace shoal {

pb::SlotAssignment make_assignment(Interval slots, const SlotOwner& owner) {
  pb::SlotAssignment assignment;
  assignment.set_begin(slots.begin);
  assignment.set_end(slots.end);
  assignment.set_set_id(owner.set_id);
  assignment.set_epoch(owner.epoch);
  assignment.set_version(owner.version);
  return assignment;
}

const SlotOwner& SlotMap::find_owner(Slot slot) const { return std::prev(owners_.upper_bound(slot))->second; }

void SlotMap::merge(const SlotSet& slots, const SlotOwner& owner) {
  for (const Interval& interval : slots.get_intervals()) merge_interval(interval, owner);
}

void SlotMap::merge(const pb::SlotAssignment& assignment) {
  merge_interval({assignment.begin(), assignment.end()},
                 {assignment.set_id(), assignment.epoch(), assignment.version()});
}

void SlotMap::merge_interval(Interval slots, const SlotOwner& owner) {
  slots.end = std::min(slots.end, kSlotCount);
  if (slots.begin >= slots.end) return;
  for (const Slot bound : {slots.begin, slots.end}) {
    if (bound < kSlotCount) owners_.try_emplace(bound, SlotOwner(find_owner(bound)));
  }
  for (auto position = owners_.find(slots.begin);
       position != owners_.end() && position->first <= slots.end;) {
    SlotOwner& present = position->second;
    if (position->first < slots.end &&
        std::tie(owner.epoch, owner.version) > std::tie(present.epoch, present.version)) {
      present = owner;
    }
    const bool is_redundant = position != owners_.begin() && std::prev(position)->second == present;
    position = is_redundant ? owners_.erase(position) : std::next(position);
  }
}

void SlotMap::visit(const SlotSet& slots, absl::FunctionRef<void(Interval, const SlotOwner&)> visitor) const {
  for (const Interval& interval : slots.get_intervals()) {
    auto next = owners_.upper_bound(interval.begin);
    for (Slot begin = interval.begin; begin < std::min(interval.end, kSlotCount);) {
      const Slot end = std::min(interval.end, next == owners_.end() ? kSlotCount : next->first);
      visitor({begin, end}, std::prev(next)->second);
      begin = end;
      if (next != owners_.end()) ++next;
    }
  }
}

std::map<SetId, SlotSet> SlotMap::group_by_owner(const SlotSet& slots) const {
  std::map<SetId, SlotSet> groups;
  visit(slots, [&](Interval interval, const SlotOwner& owner) { groups[owner.set_id].add(interval); });
  return groups;
}

std::uint64_t SlotMap::get_max_epoch(const SlotSet& slots) const {
  std::uint64_t epoch = 0;
  visit(slots, [&](Interval /*interval*/, const SlotOwner& owner) { epoch = std::max(epoch, owner.epoch); });
  return epoch;
}

}  // namespace shoal
