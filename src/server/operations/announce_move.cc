// Tells the sessions that watch a directory of its new name.
#include "server/operation_list.h"
#include "server/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.announce_move().directory_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_name(request.announce_move().name());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  co_await leader.move_announcer.announce_move(call.request.announce_move(), call.request.session_id());
  co_return {};
}

}  // namespace

constinit const Operation kAnnounceMoveOperation{
    .operation_case = pb::SetRequest::kAnnounceMove,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
