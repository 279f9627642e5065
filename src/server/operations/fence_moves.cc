// Makes the set refuse the delayed move orders of a configuration store that a restore has replaced.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  context.state.raise_min_move_epoch(request.fence_moves());
  return {};
}

}  // namespace

constinit const Operation kFenceMovesOperation{
    .operation_case = pb::SetRequest::kFenceMoves,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
