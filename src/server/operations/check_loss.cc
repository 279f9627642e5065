// Looks for evidence that an uncertain election has dropped entries; see control/config/loss_checker.h.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/migration/missed_moves.h"

namespace shoal {
namespace {

Status check_incarnation(const SetState& state, const pb::CheckLoss& check) {
  const pb::VolumeIncarnation& incarnation = state.get_incarnation();
  if (incarnation.version() == check.incarnation_version() && !incarnation.is_fenced()) return {};
  return make_error(ErrorCode::kConflict, "it lacks the end of the recovery with version={}",
                    check.incarnation_version());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  const pb::CheckLoss& check = request.check_loss();
  SetState& state = context.state;
  SHOAL_TRY(check_incarnation(state, check));
  state.witnessed_positions.add_log_ends(check.log_ends());
  for (const pb::SetPosition& position : state.witnessed_positions.get_positions().get_all()) {
    const auto drops_position = [&](const pb::SetPosition& log_end) { return is_dropped(position, log_end); };
    if (std::ranges::any_of(check.log_ends(), drops_position)) {
      return make_error(ErrorCode::kConflict, "it has seen a dropped entry: set_id={} term={} index={}",
                        position.set_id(), position.term(), position.index());
    }
  }
  if (!state.get_identity().slot_losses().empty())
    return Error{ErrorCode::kConflict, "it has received slots with missing records"};
  if (!state.get_identity().has_lost_after()) return {};
  if (!can_skip_recovery(state.get_identity()))
    return Error{ErrorCode::kConflict,
                 "it was revived, or its log predates its initialization or the upgrade"};
  if (check.ends_wait()) state.skip_recovery();
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  LeaderContext& context = leader.context;
  const pb::CheckLoss& check = call.request.check_loss();
  if (context.layout.get_version() < call.request.layout_version()) co_return ErrorCode::kUnavailable;
  SHOAL_CO_TRY(check_incarnation(context.state, check));
  if (context.state.get_identity().has_uncertain_after()) {
    const auto is_own_election = [&context](const pb::SetPosition& log_end) {
      return log_end.set_id() == context.state.get_set_id() &&
             log_end.election_term() == context.log.get_uncertain_election_term();
    };
    if (std::ranges::none_of(check.log_ends(), is_own_election))
      co_return Error{ErrorCode::kWouldBlock, "it has had another uncertain election"};
    // The set that had the evidence of a move may have been removed.
    if (!find_missed_moves(context.state, context.moves, context.layout).moves().empty())
      co_return Error{ErrorCode::kConflict, "it has missed a move"};
    // Only the destination knows if a dropped entry has cancelled that move.
    if (leader.move_sender.has_undelivered_handoff())
      co_return Error{ErrorCode::kWouldBlock, "it must first deliver a handoff"};
  }
  context.positions.add_log_ends(check.log_ends());
  pb::SetCommand command;
  *command.mutable_request() = call.request;
  call.reply.response = co_await context.propose(command);
  call.reply.response.set_cache_lifetime_ms(ClientManager::get_cache_lifetime() / 1ms);
  co_return {};
}

}  // namespace

constinit const Operation kCheckLossOperation{
    .operation_case = pb::SetRequest::kCheckLoss,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
