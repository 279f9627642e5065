// Adds the sender to a file's watchers, or removes it.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/page_leases.h"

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
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_mutation,
};

}  // namespace shoal
