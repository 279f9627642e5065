// Starts, continues or cancels a move of slots from this set.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_slot_list(request.run_move().move().slots());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.keys = {make_key(Table::kOutgoingMove), make_key(Table::kMoveChecksum), make_key(Table::kChangeLog),
                make_cancelled_epoch_key(request.run_move().move().source_set_id())};
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return context.moves.begin(request.run_move().move());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_ASSIGN(pb::MoveStatus status, co_await leader.move_sender.run_move(call.request));
  *call.reply.response.mutable_move_status() = std::move(status);
  co_return {};
}

}  // namespace

constinit const Operation kRunMoveOperation{
    .operation_case = pb::SetRequest::kRunMove,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
