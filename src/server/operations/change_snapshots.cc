// Changes a project's snapshot catalog. The outcome's decision has the timestamp of the change.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/history/snapshot_catalog.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.change_snapshots().project_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const pb::ChangeSnapshots& change = request.change_snapshots();
  if (change.has_added_name()) return validate_snapshot_name(change.added_name());
  if (change.has_removed_name()) return validate_snapshot_name(change.removed_name());
  if (change.has_policy()) return validate_snapshot_policy(change.policy());
  return require(change.has_prepare(), "change_snapshots has no change");
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const InodeId project_id = request.change_snapshots().project_id();
  reads.keys.push_back(make_catalog_key(project_id));
  // The removal of the project has checked that it has no snapshot.
  reads.locks.push_back({.key = make_inode_key(project_id), .is_exclusive = false});
}

// A catalog's size is bounded, and the administrator of a full volume must be able to remove snapshots.
void classify_space(const pb::SetRequest& /*request*/, const SpaceContext& /*context*/, SpaceCost& cost) {
  cost.space_class = SpaceClass::kCompletion;
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  context.outcome.mutable_decision()->set_timestamp(context.state.get_clock());
  return change_snapshots(context.state, request.change_snapshots());
}

}  // namespace

constinit const Operation kChangeSnapshotsOperation{
    .operation_case = pb::SetRequest::kChangeSnapshots,
    .roles = kAdministratorRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
