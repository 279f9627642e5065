// Changes the record of a project.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/projects/project_records.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.set_project().project_id()); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_project_fields(request.set_project());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const ProjectId project_id = request.set_project().project_id();
  // The creation and the removal of the root may be intents.
  reads.locks.push_back({.key = make_inode_key(project_id), .is_exclusive = false});
  reads.keys.push_back(make_project_key(project_id));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return set_project(context.state, request.set_project());
}

}  // namespace

constinit const Operation kSetProjectOperation{
    .operation_case = pb::SetRequest::kSetProject,
    .roles = kAdministratorRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .validate = validate_fields,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
