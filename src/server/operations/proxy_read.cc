// Answers a read for its owner, and renews the sender's session if the reply has a lease.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return to_status(decode_leased_read(request.proxy_read()));
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  return leader.proxy.serve_read(call.request, {.connection_id = call.connection_id, .call_id = call.call_id},
                                 call.reply);
}

}  // namespace

constinit const Operation kProxyReadOperation{
    .operation_case = pb::SetRequest::kProxyRead,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
