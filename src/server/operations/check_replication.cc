// Succeeds once every voter of the set has the changes that were committed before the first request with
// this id, so that no revival can lose them.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.gate.wait_until_runnable(call.request, true));
  const ReplicationChecker::CheckId check_id(call.request.check_replication(), call.request.slot_epoch());
  co_return co_await leader.replication_checker.wait_for_all_voters(check_id);
}

}  // namespace

constinit const Operation kCheckReplicationOperation{
    .operation_case = pb::SetRequest::kCheckReplication,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .serve = serve_request,
};

}  // namespace shoal
