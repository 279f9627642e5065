// Extends a page lease.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.renew_page_lease()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_inode(request.renew_page_lease());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  co_return leader.page_leases.renew_lease(call.connection_id, call.request,
                                           *call.reply.response.mutable_outcome());
}

}  // namespace

constinit const Operation kRenewPageLeaseOperation{
    .operation_case = pb::SetRequest::kRenewPageLease,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .serve = serve_request,
};

}  // namespace shoal
