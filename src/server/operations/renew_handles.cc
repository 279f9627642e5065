// Keeps files that the sender has open from being freed after their last unlink.
#include "server/field_validation.h"
#include "server/operation_list.h"
#include "server/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_items(request, request.renew_handles().inode_ids(), get_slot);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  for (const InodeId inode_id : call.request.renew_handles().inode_ids())
    leader.garbage_collector.renew_handle(inode_id);
  leader.closed_files.renew_handles(call.request.renew_handles());
  leader.file_uses.record_reply(call.connection_id, call.request, call.reply.response);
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
