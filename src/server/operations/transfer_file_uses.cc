// Passes the file uses of a leader that has handed over to its successor. Any member answers.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_file_uses(request.transfer_file_uses());
}

}  // namespace

constinit const Operation kTransferFileUsesOperation{
    .operation_case = pb::SetRequest::kTransferFileUses,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .size_class = SizeClass::kServerTransfer,
    .validate = validate_fields,
};

}  // namespace shoal
