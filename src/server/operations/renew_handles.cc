// Keeps files that the sender has open from being freed after their last unlink.
#include "server/field_validation.h"
#include "server/operation_list.h"
#include "server/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_items(request, request.renew_handles().inode_ids(), get_slot);
}

void record_renewals(SetLeader& leader, const LeaderCall& call) {
  for (const InodeId inode_id : call.request.renew_handles().inode_ids())
    leader.garbage_collector.renew_handle(inode_id);
  leader.closed_files.renew_handles(call.request.renew_handles());
  leader.file_uses.record_reply(call.connection_id, call.request, call.reply.response);
}

// A renewal proves that its files are open even if it then waits, or is refused for one of its slots.
Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  record_renewals(leader, call);
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  // The sender's next period starts with the reply, and the set may have acquired the slots meanwhile.
  record_renewals(leader, call);
  co_return {};
}

}  // namespace

constinit const Operation kRenewHandlesOperation{
    .operation_case = pb::SetRequest::kRenewHandles,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
