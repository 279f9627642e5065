// Tells the sessions that watch a directory through this proxy of its new name. An empty name means its
// removal.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const std::string& name = request.relay_move().name();
  return name.empty() ? Status() : validate_name(name);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  co_await leader.proxy.relay_move(call.request.relay_move(), call.request.session_id());
  co_return {};
}

}  // namespace

constinit const Operation kRelayMoveOperation{
    .operation_case = pb::SetRequest::kRelayMove,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
