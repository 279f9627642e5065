#include "protocol/volume_layout.h"

#include <algorithm>
#include <set>
#include <utility>

namespace shoal {

const pb::ReplicaSet* VolumeLayout::find_set(SetId set_id) const {
  const auto position = sets_.find(set_id);
  return position == sets_.end() ? nullptr : &position->second;
}

std::vector<SetId> VolumeLayout::list_current_sets() const {
  std::vector<SetId> set_ids;
  for (const auto& [set_id, replica_set] : sets_) {
    if (!replica_set.servers().empty()) set_ids.push_back(set_id);
  }
  return set_ids;
}

std::vector<SetId> VolumeLayout::list_share_holders() const {
  std::set<SetId> owner_ids;
  bool has_redirect = false;
  slot_map_.visit(kAllSlots, [&](Interval /*slots*/, const SlotOwner& owner) {
    owner_ids.insert(owner.set_id);
    has_redirect |= owner.version == 0;
  });
  return has_redirect ? list_current_sets() : std::vector(owner_ids.begin(), owner_ids.end());
}

bool VolumeLayout::is_removed(SetId set_id) const {
  const pb::ReplicaSet* replica_set = find_set(set_id);
  return replica_set != nullptr && replica_set->servers().empty();
}

bool VolumeLayout::has_recorded(const pb::Move& move) const {
  bool is_recorded = true;
  slot_map_.visit(SlotSet(move.slots()), [&](Interval /*slots*/, const SlotOwner& owner) {
    is_recorded &= owner.epoch > move.epoch() || (owner.epoch == move.epoch() && owner.version != 0);
  });
  return is_recorded;
}

void VolumeLayout::merge(const pb::LayoutDelta& delta) {
  if (is_other_volume(delta.volume_id())) return;
  if (volume_id_ == 0) volume_id_ = delta.volume_id();
  if (delta.revival_count() > revival_count_) {
    const SlotMap previous_slot_map = std::exchange(slot_map_, recorded_slot_map_);
    // The deltas of an earlier release omit the record that a redirect supersedes.
    previous_slot_map.visit(
        recorded_slot_map_.group_by_owner(kAllSlots)[kNoSet],
        [this](Interval slots, const SlotOwner& owner) { slot_map_.merge(SlotSet(slots), owner); });
  }
  for (const pb::SlotAssignment& assignment : delta.assignments()) {
    const bool is_redirect = assignment.version() == 0;
    if (!is_redirect) recorded_slot_map_.merge(assignment);
    if (!is_redirect || delta.revival_count() >= revival_count_) slot_map_.merge(assignment);
  }
  for (const pb::ReplicaSet& replica_set : delta.replica_sets()) merge_set(replica_set);
  revival_count_ = std::max(revival_count_, delta.revival_count());
  repaired_revival_count_ = std::max(repaired_revival_count_, delta.repaired_revival_count());
  if (delta.base_version() <= version_) version_ = std::max(version_, delta.version());
}

void VolumeLayout::merge_refusal(const pb::LayoutDelta& delta, const SlotSet& requested_slots) {
  if (is_other_volume(delta.volume_id())) return;
  for (const pb::SlotAssignment& assignment : delta.assignments()) {
    if (!requested_slots.intersect(SlotSet(Interval{assignment.begin(), assignment.end()})).empty())
      slot_map_.merge(assignment);
  }
}

void VolumeLayout::merge_set(const pb::ReplicaSet& replica_set) {
  const auto [position, inserted] = sets_.try_emplace(replica_set.id(), replica_set);
  if (!inserted && replica_set.version() > position->second.version()) position->second = replica_set;
}

pb::LayoutDelta VolumeLayout::get_delta(std::uint64_t base_version) const {
  pb::LayoutDelta delta;
  delta.set_volume_id(volume_id_);
  delta.set_base_version(base_version);
  delta.set_version(version_);
  delta.set_revival_count(revival_count_);
  delta.set_repaired_revival_count(repaired_revival_count_);
  recorded_slot_map_.visit(kAllSlots, [&](Interval slots, const SlotOwner& owner) {
    if (owner.version > base_version) *delta.add_assignments() = make_assignment(slots, owner);
  });
  slot_map_.visit(kAllSlots, [&](Interval slots, const SlotOwner& owner) {
    if (owner.version == 0 && owner.set_id != kNoSet)
      *delta.add_assignments() = make_assignment(slots, owner);
  });
  for (const auto& [set_id, replica_set] : sets_) {
    if (replica_set.version() > base_version) *delta.add_replica_sets() = replica_set;
  }
  return delta;
}

bool has_taken_over(const google::protobuf::RepeatedPtrField<pb::SlotAssignment>& assignments,
                    const pb::Move& move) {
  SlotMap slot_map;
  for (const pb::SlotAssignment& assignment : assignments) slot_map.merge(assignment);
  return slot_map.get_max_epoch(SlotSet(move.slots())) >= move.epoch();
}

}  // namespace shoal
