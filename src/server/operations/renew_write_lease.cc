// Extends a write lease. Fails with kWouldBlock if it is being recalled.
#include "server/operation_list.h"
#include "server/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.renew_write_lease().inode_id());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  co_return leader.leases.renew_write_lease(call.request.renew_write_lease(), call.connection_id);
}

}  // namespace

constinit const Operation kRenewWriteLeaseOperation{
    .operation_case = pb::SetRequest::kRenewWriteLease,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .serve = serve_request,
};

}  // namespace shoal
