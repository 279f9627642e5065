// Returns the leader's recent clients, and its load by client, user and directory.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  co_return co_await leader.clients.report_activity(call.request.get_activity(),
                                                    *call.reply.response.mutable_activity());
}

}  // namespace

constinit const Operation kGetActivityOperation{
    .operation_case = pb::SetRequest::kGetActivity,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSet,
    .serve = serve_request,
};

}  // namespace shoal
