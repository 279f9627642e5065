// Keeps the epoch of an append whose client is still writing its chunks.
// A request with data_epoch=0 is a keepalive: it delays the expiry of the pending append, but not the end of
// its turn.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.renew_append().inode_id()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_inode(request.renew_append().inode_id());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  const pb::RenewAppend& renewal = call.request.renew_append();
  if (renewal.data_epoch() == 0) {
    leader.pending_appends.record_keepalive(renewal.inode_id());
    co_return {};
  }
  if (leader.pending_appends.get_epoch(renewal.inode_id()) != renewal.data_epoch())
    co_return ErrorCode::kStaleDataEpoch;
  leader.pending_appends.record_renewal(renewal.inode_id(), renewal.data_epoch());
  co_return {};
}

}  // namespace

constinit const Operation kRenewAppendOperation{
    .operation_case = pb::SetRequest::kRenewAppend,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .serve = serve_request,
};

}  // namespace shoal
