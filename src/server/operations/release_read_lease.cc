// Acknowledges the recall of a read lease that this set granted, as its owner or as a proxy.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  leader.leases.acknowledge_recall(call.request.session_id(), call.request.release_read_lease());
  leader.proxy.acknowledge_recall(call.request.session_id(), call.request.release_read_lease());
  co_return {};
}

}  // namespace

constinit const Operation kReleaseReadLeaseOperation{
    .operation_case = pb::SetRequest::kReleaseReadLease,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .serve = serve_request,
};

}  // namespace shoal
