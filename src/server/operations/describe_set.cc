// Returns the set's identity, counters and outgoing move.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status read_state(const pb::SetRequest& /*request*/, const ReadContext& context) {
  pb::SetDescription& description = *context.response.mutable_description();
  *description.mutable_identity() = context.state.get_identity();
  *description.mutable_counters() = context.state.get_counters();
  if (context.moves.get_outgoing()) *description.mutable_outgoing_move() = *context.moves.get_outgoing();
  description.set_intent_count(context.state.transactions.get_intents().size());
  description.set_decision_count(context.state.transactions.get_decisions().size());
  for (const auto& [project_id, retention] : context.state.retentions.get_all())
    description.add_history_project_ids(project_id);
  if (!context.state.get_incarnation().is_fenced()) return {};
  *description.mutable_witnessed_clocks() = context.state.witnessed_clocks.list_clocks();
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await serve_read(leader, call));
  const MonotonicTime now = leader.context.loop.now();
  if (const MonotonicTime round_time = leader.context.log.get_unanimous_round_time();
      round_time > now - kWitnessLeaseTerm)
    call.reply.response.mutable_description()->set_unanimous_round_age_ms((now - round_time) / 1ms + 1);
  co_return {};
}

}  // namespace

constinit const Operation kDescribeSetOperation{
    .operation_case = pb::SetRequest::kDescribeSet,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSet,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
