#include "server/directories/attached_shares.h"

#include "base/common/safety_rule.h"
#include "routing/share_holders.h"

namespace shoal {

pb::Decision find_last_change(const std::vector<SetReply>& share_replies) {
  pb::Decision last_change;
  for (const SetReply& reply : share_replies) {
    const pb::Decision& change = reply.response.outcome().decision();
    if (change.timestamp() > last_change.timestamp()) last_change = change;
  }
  return last_change;
}

void AttachedShares::add_share(const pb::FetchDirectory& attachment) {
  if (!acquired_at_) return;
  set_ids_.insert(attachment.attaching_set_id());
  slots_.add(SlotSet(attachment.attaching_slots()));
}

void AttachedShares::check_home(Timestamp acquired_at) {
  if (acquired_at_ != acquired_at)
    *this = is_enforced(SafetyRule::kAskAllShareHolders) ? AttachedShares() : AttachedShares(acquired_at);
}

Task<Result<AttachedShares::Changes>> AttachedShares::end_attachments(Router& router, InodeId directory_id,
                                                                      bool returns_entries) const {
  pb::SetRequest request;
  request.set_lease_share(directory_id);
  request.set_returns_entries(returns_entries);
  Changes changes{.slots = slots_};
  if (!slots_.empty()) {
    SHOAL_CO_ASSIGN(changes.replies, co_await router.call_owners(slots_, request));
  }
  std::set<SetId> replying_set_ids;
  for (const SetReply& reply : changes.replies) replying_set_ids.insert(reply.set_id);
  if (!acquired_at_ || (replying_set_ids != set_ids_ && is_enforced(SafetyRule::kAskAllShareHolders))) {
    SHOAL_CO_ASSIGN(changes.replies, co_await call_share_holders(router, request));
    changes.slots = kAllSlots;
  }
  co_return changes;
}

}  // namespace shoal
