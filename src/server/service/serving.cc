#include "server/service/serving.h"

#include "protocol/file_lock_rules.h"
#include "server/service/operation.h"

namespace shoal {
namespace {

Task<Status> read_and_grant(SetLeader& leader, LeaderCall& call, bool may_wait_for_mark) {
  const pb::SetRequest& request = call.request;
  pb::SetResponse& response = call.reply.response;
  for (bool may_acquire = request.has_get_attributes();; may_acquire = false) {
    SHOAL_CO_TRY(co_await begin_read(leader, call));
    const Status status =
        find_operation(request)->read(request, {leader.context.state, leader.context.moves, response});
    // A missing name can be leased.
    if (!request.has_lookup() || status.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(status);
    if (!status) set_status(*response.mutable_outcome(), status);
    if (!may_acquire || !leader.share_leases.should_acquire(response.outcome().attributes())) break;
    const InodeId directory_id = response.outcome().attributes().inode_id();
    response.Clear();
    // After a failure the times are incomplete, which their lease shows.
    static_cast<void>(co_await leader.share_leases.join_acquisition(directory_id));
  }
  leader.file_uses.record_reply(call.connection_id, request, response);
  if (request.watches_moves() && response.outcome().attributes().has_directory())
    leader.move_announcer.add_watch(response.outcome().attributes().inode_id(), request.session_id(),
                                    call.connection_id);
  if (request.has_lease_request()) {
    std::optional<std::string> unmarked_key = leader.leases.grant_read_lease(request, response);
    if (unmarked_key && may_wait_for_mark) {
      response.Clear();
      co_await leader.leases.wait_for_mark(*std::move(unmarked_key));
      co_return co_await read_and_grant(leader, call, /*may_wait_for_mark=*/false);
    }
  }
  if (request.wants_short_lease() && !response.has_lease())
    leader.short_leases.grant_for_read(request, call.connection_id, response.is_shared(),
                                       *response.mutable_outcome());
  co_return {};
}

}  // namespace

Task<Status> raise_clock(LeaderContext& context, Timestamp timestamp) {
  if (context.state.get_clock() >= timestamp) co_return {};
  pb::SetCommand command;
  command.mutable_request()->set_clock(timestamp);
  command.mutable_raise_clock();
  co_return to_status((co_await context.propose(command)).outcome());
}

Task<Status> begin_read(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  if (!call.request.has_watch_interest()) co_return {};
  while (true) {
    if (!leader.page_permits.can_grant(call.request)) {
      SHOAL_CO_TRY(co_await leader.page_permits.wait_until_grantable(call.request));
    } else if (leader.file_watches.needs_record(call.request)) {
      SHOAL_CO_TRY(co_await leader.file_watches.add_record(call.request));
    } else {
      break;
    }
    SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  }
  leader.file_watches.grant_watches(call.request, *call.reply.response.mutable_outcome());
  leader.page_permits.record_permits(call.request);
  co_return {};
}

Task<Status> serve_read(SetLeader& leader, LeaderCall& call) {
  return read_and_grant(leader, call, /*may_wait_for_mark=*/true);
}

Task<Status> serve_proposal(SetLeader& leader, LeaderCall& call) {
  co_await leader.proposer.propose(call.request, std::move(call.payloads), call.reply.response);
  co_return {};
}

Task<Status> serve_deferred_proposal(SetLeader& leader, LeaderCall& call) {
  co_await leader.proposer.propose(call.request, std::move(call.payloads), call.reply.response,
                                   Urgency::kDeferred);
  co_return {};
}

Task<> propose_mutation(SetLeader& leader, LeaderCall& call, Urgency urgency) {
  RecordQueues::Ticket ticket = leader.stripe_gate.make_ticket();
  if (const std::optional<StripeAccess> access = find_stripe_access(call.request, call.payloads)) {
    co_await leader.stripe_gate.wait_for_access(find_written_inode(call.request), *access, ticket);
    const bool cancels_append = call.request.has_reserve_chunks() || call.request.has_set_attributes();
    // A request under a page lease may be a writeback that a recall awaits, or may block one.
    if (cancels_append && call.request.page_lease_id() == 0) {
      if (co_await leader.appends.try_defer_request(call.request, call.reply.response)) co_return;
    }
  }
  co_await leader.proposer.propose(call.request, std::move(call.payloads), call.reply.response, urgency);
}

Task<Status> run_mutation(SetLeader& leader, LeaderCall& call, ProposeFunction propose, Urgency urgency) {
  pb::SetRequest& request = call.request;
  pb::SetResponse& response = call.reply.response;
  DirectoryWidener::PendingInsertion insertion(leader.widener, request);
  if (insertion.is_contended()) co_await insertion.wait_for_freeze();
  if (urgency != Urgency::kStreaming && !has_bulk_content(call.payloads))
    leader.mutation_mix.record_small_mutation(leader.context.loop.now());
  const std::shared_ptr<void> pending_writer = leader.file_watches.prepare_mutation(request);

  co_await propose(leader, call, urgency);

  response.set_is_nearly_full(leader.context.log.get_space().usable_bytes < kMinSpaceForBuffering ||
                              leader.quota_gate.is_nearly_full(response.outcome().attributes().project_id()));
  leader.file_uses.record_reply(call.connection_id, request, response);
  if (leader.file_watches.finish_mutation(request, *response.mutable_outcome()))
    co_await leader.file_watches.notify_watchers(request, *response.mutable_outcome());
  co_return {};
}

Task<Status> serve_mutation(SetLeader& leader, LeaderCall& call) {
  return run_mutation(leader, call, propose_mutation, Urgency::kImmediate);
}

}  // namespace shoal
