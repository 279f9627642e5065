// Succeeds if the recipient leads its set, and owns the request's slots if it has any.
#include "protocol/access_time_loss.h"
#include "protocol/lease_terms.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/logical_clock.h"

namespace shoal {
namespace {

// Includes a loss that the first command after an upgrade, or a recovery, has yet to record.
std::int64_t get_access_times_complete_since(const SetState& state) {
  const bool has_pending_loss = state.get_counters().command_version() < 4 ||
                                state.get_identity().has_lost_after() ||
                                !state.get_identity().slot_losses().empty();
  return has_pending_loss ? kUndatedAccessTimeLoss : state.get_counters().access_times_complete_since();
}

Status read_state(const pb::SetRequest& /*request*/, const ReadContext& context) {
  context.response.set_access_times_complete_since(get_access_times_complete_since(context.state));
  return {};
}

// Lowers access_times_complete_since to the current time, if it is later.
Task<Status> date_access_time_loss(LeaderContext& context) {
  const Duration max_file_time = Duration(context.log.get_agreed_time_ns()) + kMaxClockLead;
  if (Duration(get_access_times_complete_since(context.state)) <= max_file_time) co_return {};
  pb::SetCommand command;
  command.mutable_request()->mutable_ping()->set_checks_access_times(true);
  command.mutable_raise_clock();
  const pb::SetResponse response = co_await context.propose(command);
  co_return to_status(response.outcome());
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
  if (call.request.ping().checks_access_times()) SHOAL_CO_TRY(co_await date_access_time_loss(leader.context));
  SHOAL_CO_TRY(co_await serve_read(leader, call));
  call.reply.response.set_is_contended(leader.overload.get_max_live_silence() > kWriteLeaseTimeout);
  co_return {};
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
