// Succeeds once every voter of the set has the changes that were committed before the request, so that no
// revival can lose them.
#include "server/migration/full_replication.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.gate.wait_until_runnable(call.request, true));
  co_return co_await wait_for_full_replication(leader.context);
}

}  // namespace

constinit const Operation kCheckReplicationOperation{
    .operation_case = pb::SetRequest::kCheckReplication,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .serve = serve_request,
};

}  // namespace shoal
