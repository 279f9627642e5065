// Recalls a lease from this set as a proxy. Success is the acknowledgement.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  return leader.proxy.serve_recall(call.request.recall_read_lease());
}

}  // namespace

constinit const Operation kRecallReadLeaseOperation{
    .operation_case = pb::SetRequest::kRecallReadLease,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .serve = serve_request,
};

}  // namespace shoal
