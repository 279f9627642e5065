// Keeps files that the sender has open from being freed after their last unlink.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_items(request, request.renew_handles().inode_ids(), get_slot);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  // The sender's next period starts with the reply, and the set may have acquired the slots meanwhile.
  leader.record_handle_renewal(call);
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
