// Changes an inode's watcher list. Only the logs of disk formats up to 4 contain this request, and no role
// may send it.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/legacy_leases.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.list_watcher().inode_id()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_inode(request.list_watcher().inode_id());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return list_watcher(context.state, request);
}

}  // namespace

constinit const Operation kListWatcherOperation{
    .operation_case = pb::SetRequest::kListWatcher,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_mutation,
};

}  // namespace shoal
