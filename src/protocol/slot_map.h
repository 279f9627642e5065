// Maps every slot to its owner. A slot that was never assigned belongs to kNoSet with epoch 0.
// Invariant: a slot's (epoch, version) never decreases, so assignments merge in any order.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "protocol/interval_set.h"
#include "protocol/placement.h"

namespace shoal {

// See pb::SlotAssignment.
struct SlotOwner {
  SetId set_id = kNoSet;
  std::uint64_t epoch = 0;
  std::uint64_t version = 0;

  friend bool operator==(const SlotOwner&, const SlotOwner&) = default;
};

inline const SlotSet kAllSlots{Interval{0, kSlotCount}};

pb::SlotAssignment make_assignment(Interval slots, const SlotOwner& owner);

class SlotMap {
 public:
  [[nodiscard]] const SlotOwner& find_owner(Slot slot) const;

  // Changes the slots for which `owner` is newer than the present one. Ignores values beyond kSlotCount.
  void merge(const SlotSet& slots, const SlotOwner& owner);
  void merge(const pb::SlotAssignment& assignment);

  // Visits, in order, the maximal intervals within `slots` that have one owner.
  void visit(const SlotSet& slots, absl::FunctionRef<void(Interval, const SlotOwner&)> visitor) const;

  [[nodiscard]] std::map<SetId, SlotSet> group_by_owner(const SlotSet& slots) const;
  [[nodiscard]] std::uint64_t get_max_epoch(const SlotSet& slots) const;

 private:
  void merge_interval(Interval slots, const SlotOwner& owner);

  // Each key starts an interval that ends at the next key. Neighbours have different values.
  absl::btree_map<Slot, SlotOwner> owners_{{0, SlotOwner{}}};
};

}  // namespace shoal
