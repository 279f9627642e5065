// Returns a wide directory's last change from its collector, for its home; see
// server/directories/share_poller.h.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return SharePoller::get_collector_slot(request.get_directory_time().directory_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("timestamp", request.get_directory_time().timestamp(), request.clock());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  SHOAL_CO_ASSIGN(call.reply.response,
                  co_await leader.share_poller.poll_shares(call.request.get_directory_time()));
  co_return {};
}

}  // namespace

constinit const Operation kGetDirectoryTimeOperation{
    .operation_case = pb::SetRequest::kGetDirectoryTime,
    .roles = kServerRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
