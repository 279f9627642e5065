// Returns a project's snapshot catalog, which is empty if it has none.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/history/snapshot_catalog.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.get_snapshots()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.keys.push_back(make_catalog_key(request.get_snapshots()));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(std::optional<pb::SnapshotCatalog> catalog,
               find_catalog(context.state, request.get_snapshots()));
  if (catalog) *context.response.mutable_snapshot_catalog() = *std::move(catalog);
  return {};
}

}  // namespace

constinit const Operation kGetSnapshotsOperation{
    .operation_case = pb::SetRequest::kGetSnapshots,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
