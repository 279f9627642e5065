// Returns the host, process and credential of some clients.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("client_count", request.describe_clients().client_ids_size(), kMaxBatchItemCount);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  leader.clients.describe_clients(call.request.describe_clients(), call.reply.response);
  co_return {};
}

}  // namespace

constinit const Operation kDescribeClientsOperation{
    .operation_case = pb::SetRequest::kDescribeClients,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
