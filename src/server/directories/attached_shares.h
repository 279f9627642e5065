// The sets that a wide directory's home has allowed to attach since it last held the lease on all shares.
#pragma once

#include <set>

#include "routing/router.h"

namespace shoal {

pb::Decision find_last_change(const std::vector<SetReply>& share_replies);

class AttachedShares {
 public:
  // Stands for every set that can hold a share.
  AttachedShares() = default;
  // No set is attached. `acquired_at` is the home's SetIdentity.last_acquired_at.
  explicit AttachedShares(Timestamp acquired_at) : acquired_at_(acquired_at) {}

  void add_share(const pb::FetchDirectory& attachment);
  // Another owner of the home slot may have allowed attachments before this set's acquisition of slots.
  void check_home(Timestamp acquired_at);
  [[nodiscard]] SlotSet get_slots() const { return acquired_at_ ? slots_ : kAllSlots; }

  struct Changes {
    SlotSet slots;  // That the replies cover.
    std::vector<SetReply> replies;
  };
  // Waits for the intents of entries.
  Task<Result<Changes>> end_attachments(Router& router, InodeId directory_id, bool returns_entries) const;

 private:
  std::optional<Timestamp> acquired_at_;  // Absent if the sets are unknown.
  std::set<SetId> set_ids_;
  SlotSet slots_;  // That those sets owned. Intents move with their slots, and the last change does not.
};

}  // namespace shoal
