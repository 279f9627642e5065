// Runs steps atomically. With a transaction, this is its commit.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/replacements.h"
#include "state/namespace/transactions.h"

namespace shoal {
namespace {

Task<> queue_replacement(SetLeader& leader, LeaderCall& call) {
  call.reply.response = co_await leader.replacements.submit_request(call.request);
}

Task<> propose_steps(SetLeader& leader, LeaderCall& call, Urgency urgency) {
  return leader.replacements.should_queue(call.request) ? queue_replacement(leader, call)
                                                        : propose_mutation(leader, call, urgency);
}

Status squash_root(pb::SetRequest& request) {
  for (pb::Step& step : *request.mutable_execute()->mutable_steps()) squash_step(step);
  return {};
}

Slot get_request_slot(const pb::SetRequest& request) {
  const pb::Execute& execute = request.execute();
  return execute.steps().empty() ? execute.transaction().decision_slot() : get_step_slot(execute.steps(0));
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const pb::Step& step : request.execute().steps()) reads.add_step(step);
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  if (context.command.has_link_drop())
    return execute_replacement(context.state, request.execute(), context.command.link_drop(),
                               context.outcome);
  return execute_steps(context.state, request.execute(), context.payload_size, context.outcome);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  return run_mutation(leader, call, propose_steps, Urgency::kImmediate);
}

}  // namespace

constinit const Operation kExecuteOperation{
    .operation_case = pb::SetRequest::kExecute,
    .roles = kWriterRoles,
    .needs_administrator = has_administrative_step,
    .squash_root = squash_root,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .size_class = SizeClass::kContent,
    .validate = validate_steps,
    .add_reads = add_reads,
    .classify_space = classify_steps,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
