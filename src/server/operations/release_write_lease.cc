// Ends a write lease. Only the logs of disk formats 1 to 3 contain this request, and no role may send it.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/legacy_leases.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.release_write_lease().inode_id());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  if (!request.release_write_lease().fences_chunks()) return;
  reads.add_inode(request.release_write_lease().inode_id());
  reads.add_block_map(request.release_write_lease().inode_id());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return release_write_mark(context.state, request.release_write_lease());
}

}  // namespace

constinit const Operation kReleaseWriteLeaseOperation{
    .operation_case = pb::SetRequest::kReleaseWriteLease,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
