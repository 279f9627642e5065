// Returns a transaction's decision, and aborts the transaction if it has none.
#include "server/admission/field_validation.h"
#include "server/service/confirmed_absence.h"
#include "server/service/operation_list.h"
#include "state/namespace/transactions.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return request.recover_transaction().decision_slot(); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& context) {
  SHOAL_TRY(validate_timestamp(request.recover_transaction().started_at(), context));
  return validate_transaction(request.recover_transaction());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  const pb::Transaction& transaction = request.recover_transaction();
  *context.outcome.mutable_decision() = recover_transaction(context.state, transaction);
  if (!context.outcome.decision().committed())
    record_absence(context.state,
                   make_decision_key(transaction.decision_slot(), get_transaction_id(transaction)));
  return {};
}

}  // namespace

constinit const Operation kRecoverTransactionOperation{
    .operation_case = pb::SetRequest::kRecoverTransaction,
    .roles = kServerRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .apply = apply_request,
    .serve = serve_confirmed_proposal,
};

}  // namespace shoal
