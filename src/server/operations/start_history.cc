// Makes the owner of the slots, and each later one, keep a project's history.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  context.state.retentions.start_history(request.start_history());
  return {};
}

}  // namespace

constinit const Operation kStartHistoryOperation{
    .operation_case = pb::SetRequest::kStartHistory,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSlotList,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
