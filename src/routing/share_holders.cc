#include "routing/share_holders.h"

#include "routing/reachability.h"

namespace shoal {
namespace {

// Fails with kUnavailable if another round must follow.
Task<Result<std::vector<SetReply>>> run_round(Router& router, const pb::SetRequest& request) {
  const VolumeLayout& layout = router.get_layout();
  const std::uint64_t layout_version = layout.get_version();
  const std::vector<SetId> set_ids = layout.list_current_sets();
  SHOAL_CO_ASSIGN(std::vector<SetReply> replies, co_await router.call_owners(kAllSlots, request));
  const std::vector<SetId> holder_ids = layout.list_share_holders();
  // An omitted set may have passed its changes to an owner that had already answered.
  if (layout.get_version() != layout_version && holder_ids != set_ids) co_return ErrorCode::kUnavailable;
  const std::map<SetId, SlotSet> owners = layout.get_slot_map().group_by_owner(kAllSlots);
  for (const SetId set_id : holder_ids) {
    if (owners.contains(set_id)) continue;
    SetReply reply = co_await call_set_while_reachable(router, set_id, request);
    if (layout.is_removed(set_id)) co_return ErrorCode::kUnavailable;
    SHOAL_CO_TRY(reply.get_status());
    replies.push_back(std::move(reply));
  }
  co_return replies;
}

}  // namespace

Task<Result<std::vector<SetReply>>> call_share_holders(Router& router, pb::SetRequest request) {
  EventLoop& loop = router.get_loop();
  const MonotonicTime deadline = loop.now() + router.get_request_timeout();
  Backoff backoff(loop, 1ms, 500ms);
  while (loop.now() < deadline) {
    Result<std::vector<SetReply>> replies = co_await run_round(router, request);
    if (replies.code() != ErrorCode::kUnavailable) co_return replies;
    co_await backoff.wait();
  }
  co_return make_error(ErrorCode::kTimeout,
                       "a replica set that may have handed off slots did not answer within {} s",
                       router.get_request_timeout() / 1s);
}

}  // namespace shoal
