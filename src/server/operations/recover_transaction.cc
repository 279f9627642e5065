// Returns a transaction's decision, and aborts the transaction if it has none.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/transactions.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return request.recover_transaction().decision_slot(); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& context) {
  SHOAL_TRY(validate_timestamp(request.recover_transaction().started_at(), context));
  return validate_transaction(request.recover_transaction());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  *context.outcome.mutable_decision() = recover_transaction(context.state, request.recover_transaction());
  return {};
}

}  // namespace

constinit const Operation kRecoverTransactionOperation{
    .operation_case = pb::SetRequest::kRecoverTransaction,
    .roles = kServerRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
