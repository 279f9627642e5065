// Fails with kConflict if a transaction was aborted.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/transactions.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return request.check_undecided().decision_slot(); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_transaction(request.check_undecided());
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return check_undecided(context.state, request.check_undecided());
}

}  // namespace

constinit const Operation kCheckUndecidedOperation{
    .operation_case = pb::SetRequest::kCheckUndecided,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
