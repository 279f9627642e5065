// Checks one step of a transaction, and stores it as an intent that locks its records.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/transactions.h"

namespace shoal {
namespace {

Status squash_root(pb::SetRequest& request) {
  squash_step(*request.mutable_prepare()->mutable_step());
  return {};
}

Slot get_request_slot(const pb::SetRequest& request) { return get_step_slot(request.prepare().step()); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& context) {
  SHOAL_TRY(require(context.payloads.empty() || request.prepare().step().has_create_inode(),
                    "only CreateInode is prepared with a payload: payload_size={}",
                    context.get_payload_size()));
  return validate_steps(request, context);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_step(request.prepare().step());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return prepare_step(context.state, request.prepare(), context.payload_size, context.outcome);
}

}  // namespace

constinit const Operation kPrepareOperation{
    .operation_case = pb::SetRequest::kPrepare,
    .roles = kWriterRoles,
    .needs_administrator = has_administrative_step,
    .squash_root = squash_root,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .size_class = SizeClass::kContent,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_steps,
    .apply = apply_request,
    .serve = serve_mutation,
};

}  // namespace shoal
