// Renews all read leases of the sender, and acknowledges its invalidation log; see
// server/leases/lease_proxy.h.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return require(request.session_id() != 0, "session_id is 0");
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (call.request.renew_session().ends_session()) {
    leader.proxy.end_session(call.request.session_id());
    co_return {};
  }
  co_return co_await leader.proxy.serve_renewal(call.request, call.connection_id, call.reply.response);
}

}  // namespace

constinit const Operation kRenewSessionOperation{
    .operation_case = pb::SetRequest::kRenewSession,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
