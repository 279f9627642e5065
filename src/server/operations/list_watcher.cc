// Adds the sender to a file's watchers, or removes it.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"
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

// A client whose request is refused keeps a short watch.
void classify_space(const pb::SetRequest& request, const SpaceContext& context, SpaceCost& cost) {
  if (request.list_watcher().is_listed()) return;
  const Result<pb::Inode> inode = get_inode(context.state, request.list_watcher().inode_id());
  if (inode &&
      std::ranges::count(inode->watchers(), request.retry_id().session_id(), &pb::Watcher::session_id) != 0)
    cost.space_class = classify_lease_change(cost);
}

}  // namespace

constinit const Operation kListWatcherOperation{
    .operation_case = pb::SetRequest::kListWatcher,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_mutation,
};

}  // namespace shoal
