// Chooses the slot of a new inode. That of its entry costs one commit, and any other two. Another slot is
// used while the entry's slot or set has more than its share, so that no pattern of names fills one set.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "base/common/generation_cache.h"
#include "routing/router.h"

namespace shoal {

// What a session has learned from recent refusals, so that most creations meet none.
class PlacementRefusals {
 public:
  explicit PlacementRefusals(Router& router) : router_(router) {}

  // Returns false, and records nothing, unless `code` is a refusal of the placement.
  bool record_refusal(Slot slot, ErrorCode code);
  [[nodiscard]] bool was_refused(Slot slot);
  [[nodiscard]] bool is_full(Slot slot) const;

 private:
  static constexpr std::size_t kSlotCacheSize = 1024;

  struct SetRefusal {
    MonotonicTime expiry_time;
    bool is_full = false;
  };

  [[nodiscard]] const SetRefusal* find_set_refusal(Slot slot) const;

  Router& router_;
  GenerationCache<Slot, MonotonicTime> slot_expiry_times_{kSlotCacheSize};
  absl::btree_map<SetId, SetRefusal> set_refusals_;
};

// Without an alternative, a creation waits for a stalled log instead of failing with kNoSpace.
constexpr SetAccess get_required_access(bool has_alternative) {
  return has_alternative ? SetAccess::kCommit : SetAccess::kRead;
}

struct InodePlacement {
  Slot slot = 0;
  bool is_with_entry = false;
  bool has_alternative = false;  // See pb::SetRequest::has_placement_alternative.
};

// The successive choices of one creation: the entry's slot, random slots that may refuse, and then, with no
// alternative, the entry's slot and random slots of sets that are not full.
class InodePlacer {
 public:
  InodePlacer(Router& router, PlacementRefusals& refusals) : router_(router), refusals_(refusals) {}

  // Without `prefers_entry_slot`, that is chosen only if no other slot accepts the inode. Fails with
  // kNoSpace.
  Result<InodePlacement> choose_placement(Slot entry_slot, bool prefers_entry_slot);
  // Returns true if `code` is a refusal of `placement`, after which the caller chooses again.
  bool record_result(const InodePlacement& placement, ErrorCode code);

 private:
  bool is_excluded(Slot slot, bool has_alternative);
  std::optional<Slot> draw_slot(bool has_alternative);

  Router& router_;
  PlacementRefusals& refusals_;
  std::uint32_t refusal_count_ = 0;
  std::optional<Slot> full_entry_slot_;
  absl::btree_set<SetId> full_set_ids_;  // A wait for another set outlasts the session's refusals.
};

}  // namespace shoal
