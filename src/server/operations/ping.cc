// Succeeds if the recipient leads its set, and owns the request's slots if it has any.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  if (request.ping().checks_access_times())
    context.response.set_access_times_complete_since(
        context.state.get_counters().access_times_complete_since());
  return {};
}

Task<Status> wait_for_commits(LeaderContext& context) {
  // Below the sender's attempt timeout, so that its repeated requests do not accumulate.
  constexpr Duration kCommitTimeout = 2s;
  const MonotonicTime deadline = context.loop.now() + kCommitTimeout;
  while (context.log.get_commit_state() != pb::COMMIT_STATE_NORMAL) {
    const Duration remaining_time = deadline - context.loop.now();
    if (remaining_time <= 0s)
      co_return make_error(ErrorCode::kUnavailable, "set {} commits no log entries",
                           context.state.get_set_id());
    co_await context.command_applied.wait_for(remaining_time);
  }
  co_return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (call.request.ping().waits_for_commits()) {
    // A request for slots that have moved must be redirected without the wait.
    SHOAL_CO_TRY(co_await begin_read(leader, call));
    SHOAL_CO_TRY(co_await wait_for_commits(leader.context));
  }
  // The first command after an upgrade sets access_times_complete_since.
  if (const SetState& state = leader.context.state;
      call.request.ping().checks_access_times() && state.get_counters().command_version() < 4) {
    SHOAL_CO_TRY(co_await raise_clock(leader.context, state.get_clock() + 1));
  }
  co_return co_await serve_read(leader, call);
}

}  // namespace

constinit const Operation kPingOperation{
    .operation_case = pb::SetRequest::kPing,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
