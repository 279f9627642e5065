// One process's view of the volume layout.
// Invariant: it holds every record up to get_version(), and possibly newer ones from redirects.
// A revival can undo the handoff that a redirect reports, so a redirect lasts only until the next revival.
// The source of a handoff that still holds repeats it.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/common/units.h"
#include "proto/layout.pb.h"
#include "protocol/slot_map.h"

namespace shoal {

// See server/service/witness_lease.h.
constexpr Duration kWitnessLeaseTerm = 25s;

class VolumeLayout {
 public:
  // 0 until a whole layout has been merged.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  // 0 until it is set, or a delta states it.
  [[nodiscard]] std::uint64_t get_volume_id() const { return volume_id_; }
  void set_volume_id(std::uint64_t volume_id) { volume_id_ = volume_id; }
  // A volume that is created again with the same addresses and credentials issues the same inode ids.
  [[nodiscard]] bool is_other_volume(std::uint64_t volume_id) const {
    return volume_id != 0 && volume_id_ != 0 && volume_id != volume_id_;
  }
  // Rises whenever any set of the volume may have lost committed changes.
  [[nodiscard]] std::uint64_t get_revival_count() const { return revival_count_; }
  // Only releases before disk format 5 raise it.
  [[nodiscard]] std::uint64_t get_repaired_revival_count() const { return repaired_revival_count_; }
  // The share of the volume's capacity that was free at the last report, from 0 to 1. Only servers know it.
  [[nodiscard]] double get_available_fraction() const { return available_fraction_; }
  void set_space(std::uint64_t available_bytes, std::uint64_t total_bytes) {
    if (total_bytes != 0)
      available_fraction_ = static_cast<double>(available_bytes) / static_cast<double>(total_bytes);
  }
  // The last time at which `incarnation_id` is known to have been current. Only servers know it.
  [[nodiscard]] MonotonicTime get_confirmation_time(std::uint64_t incarnation_id) const {
    return incarnation_id == confirmed_incarnation_id_ ? confirmation_time_ : MonotonicTime::min();
  }
  void record_confirmation(std::uint64_t incarnation_id, MonotonicTime time) {
    if (time < confirmation_time_) return;
    confirmed_incarnation_id_ = incarnation_id;
    confirmation_time_ = time;
  }
  [[nodiscard]] const SlotMap& get_slot_map() const { return slot_map_; }
  // Without redirects.
  [[nodiscard]] const SlotMap& get_recorded_slot_map() const { return recorded_slot_map_; }
  // Includes removed sets, which have no servers.
  [[nodiscard]] const std::map<SetId, pb::ReplicaSet>& get_sets() const { return sets_; }
  [[nodiscard]] const pb::ReplicaSet* find_set(SetId set_id) const;
  // Without removed sets, in ascending order.
  [[nodiscard]] std::vector<SetId> list_current_sets() const;
  // Returns the sets that can hold a share of a wide directory, or a change of it that its home lacks, in
  // ascending order. The result holds only for the moments at which each slot's owner confirms this layout.
  // A set passes its changes on before the move of its last slot is recorded. So these are the owners of
  // slots, unless a handoff is unrecorded. A redirect does not name its source, so they are then all current
  // sets.
  [[nodiscard]] std::vector<SetId> list_share_holders() const;
  [[nodiscard]] bool is_removed(SetId set_id) const;
  // Requires is_removed(set_id). Returns the `now` of the first call for that set.
  MonotonicTime record_removal_time(SetId set_id, MonotonicTime now) {
    return removal_times_.try_emplace(set_id, now).first->second;
  }
  // True if the configuration has recorded the end of `move`, or of a later move of its slots.
  [[nodiscard]] bool has_recorded(const pb::Move& move) const;

  // Keeps the newer of each record. The version advances only if `delta` leaves no gap. Ignores another
  // volume's.
  void merge(const pb::LayoutDelta& delta);
  // Keeps the redirects of `requested_slots` from a set that has refused them, even if that set has not yet
  // learned of a revival, in which case merge ignores them.
  void merge_refusal(const pb::LayoutDelta& delta, const SlotSet& requested_slots);
  void merge_set(const pb::ReplicaSet& replica_set);

  // Returns what a view at `base_version` needs to reach get_version().
  [[nodiscard]] pb::LayoutDelta get_delta(std::uint64_t base_version) const;

 private:
  std::uint64_t volume_id_ = 0;
  std::uint64_t version_ = 0;
  std::uint64_t revival_count_ = 0;
  std::uint64_t repaired_revival_count_ = 0;
  double available_fraction_ = 0;
  std::uint64_t confirmed_incarnation_id_ = 0;
  MonotonicTime confirmation_time_ = MonotonicTime::min();
  SlotMap slot_map_;
  SlotMap recorded_slot_map_;  // Without redirects.
  std::map<SetId, pb::ReplicaSet> sets_;
  std::map<SetId, MonotonicTime> removal_times_;
};

// True if the `assignments` of the destination of `move` show that it has acquired the move's slots.
bool has_taken_over(const google::protobuf::RepeatedPtrField<pb::SlotAssignment>& assignments,
                    const pb::Move& move);

}  // namespace shoal
