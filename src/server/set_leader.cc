#include "server/set_leader.h"

#include "common/safety_rule.h"
#include "namespace/file_locks.h"
#include "namespace/leases.h"
#include "server/read_operations.h"

namespace shoal {
namespace {

Task<> reply_with_status(Task<Status> operation, SetReply& reply) {
  const Status status = co_await operation;
  set_status(*reply.response.mutable_outcome(), status);
}

}  // namespace

SetLeader::SetLeader(SetStateMachine& machine, ReplicatedLog& log, Transport& transport, VolumeLayout& layout)
    : context_(machine, log, transport, layout),
      gate_(context_),
      leases_(context_, transport),
      move_announcer_(transport),
      garbage_collector_(context_),
      chunk_collector_(context_),
      file_uses_(context_, transport),
      closed_files_(context_, transport, file_uses_, garbage_collector_, chunk_collector_),
      proposer_(context_, gate_, space_gate_, leases_),
      file_watches_(context_, transport),
      page_leases_(context_, transport, proposer_),
      widener_(context_, leases_),
      directory_times_(context_),
      lock_queues_(context_.loop,
                   [this](InodeId inode_id) { return list_held_locks(context_.state, inode_id); }),
      move_sender_(context_, leases_, file_uses_) {
  widener_.start_pending_widenings();
  directory_times_.start_pending_report();
}

void SetLeader::handle_applied_command() {
  context_.command_applied.notify_all();
  file_uses_.handle_applied_command();
  leases_.handle_applied_command();
  file_watches_.handle_applied_command();
  widener_.start_pending_widenings();
  directory_times_.start_pending_report();
}

Task<> SetLeader::handle_request(ConnectionId connection_id, pb::SetRequest& request,
                                 std::vector<Bytes> payloads, SetReply& reply) {
  if (!move_sender_.try_reserve_write_budget(request, payloads))
    return handle_delayed_request(connection_id, request, std::move(payloads), reply);
  return dispatch_request(connection_id, request, std::move(payloads), reply);
}

Task<> SetLeader::dispatch_request(ConnectionId connection_id, pb::SetRequest& request,
                                   std::vector<Bytes> payloads, SetReply& reply) {
  if (request.has_write_chunk() || request.has_trim_chunks())
    return handle_chunk_change(request, std::move(payloads), reply);
  if (request.has_change_page_lease()) return handle_page_lease_change(connection_id, request, reply);
  if (request.has_retry_id()) return handle_mutation(connection_id, request, std::move(payloads), reply);
  switch (request.operation_case()) {
    case pb::SetRequest::kResolve:
      return reply_with_status(handle_resolve(request), reply);
    case pb::SetRequest::kAcknowledgeRecall:
      leases_.acknowledge_recall(request);
      file_watches_.acknowledge_change(request);
      move_announcer_.acknowledge_move(request.session_id(), request.acknowledge_recall());
      return reply_with_status(make_ready_task(Status()), reply);
    case pb::SetRequest::kReportClosedFiles:
      file_uses_.record_report(connection_id, request);
      closed_files_.record_closed_files(request.report_closed_files());
      return reply_with_status(make_ready_task(Status()), reply);
    case pb::SetRequest::kGetUsage:
      return reply_with_status(usage_reporter_.report_usage(request.get_usage(), reply.response), reply);
    case pb::SetRequest::kPinListing:
      return handle_pin(request, reply);
    case pb::SetRequest::kPullEntries:
      return reply_with_status(handle_pull_entries(request, reply), reply);
    case pb::SetRequest::kTouchDirectories:
      return handle_touch(request, reply);
    case pb::SetRequest::kUnpinListing:
      return proposer_.propose(request, {}, reply.response, Urgency::kDeferred);
    case pb::SetRequest::kRecoverTransaction:
    case pb::SetRequest::kDetachDirectory:
    case pb::SetRequest::kReleaseWriteLease:
    case pb::SetRequest::kInitializeSet:
      return proposer_.propose(request, std::move(payloads), reply.response);
    case pb::SetRequest::kImportBatch:
      return handle_import(request, std::move(payloads), reply);
    case pb::SetRequest::kRunMove:
      return reply_with_status(handle_run_move(request, reply), reply);
    default:
      return reply_with_status(handle_read(connection_id, request, reply), reply);
  }
}

Task<> SetLeader::handle_delayed_request(ConnectionId connection_id, pb::SetRequest& request,
                                         std::vector<Bytes> payloads, SetReply& reply) {
  while (!move_sender_.try_reserve_write_budget(request, payloads))
    co_await move_sender_.wait_for_write_budget();
  co_await dispatch_request(connection_id, request, std::move(payloads), reply);
}

Task<> SetLeader::handle_mutation(ConnectionId connection_id, pb::SetRequest& request,
                                  std::vector<Bytes> payloads, SetReply& reply) {
  DirectoryWidener::PendingInsertion insertion(widener_, request);
  if (insertion.is_contended()) co_await insertion.wait_for_freeze();
  const bool is_streaming = request.write_inode().has_data_epoch() || request.has_reserve_chunks();
  if (!is_streaming && !has_bulk_content(payloads)) mutation_mix_.record_small_mutation(context_.loop.now());
  file_watches_.prepare_mutation(request);
  const pb::SetFileLocks& lock_change = request.set_file_locks();
  const std::uint64_t session_id = request.retry_id().session_id();
  if (lock_change.has_acquired())
    co_await wait_for_announced_releases(lock_change.inode_id(), session_id, lock_change.acquired());

  if (request.has_append()) {
    co_await appends_.propose_append(request, std::move(payloads), reply.response);
  } else if (replacements_.should_queue(request)) {
    reply.response = co_await replacements_.submit_request(request);
  } else {
    RecordQueues::Ticket ticket = stripe_gate_.make_ticket();
    if (const std::optional<StripeAccess> access = find_stripe_access(request, payloads))
      co_await stripe_gate_.wait_for_access(find_written_inode(request), *access, ticket);
    co_await proposer_.propose(request, std::move(payloads), reply.response,
                               is_streaming ? Urgency::kStreaming : Urgency::kImmediate);
  }

  file_uses_.record_reply(connection_id, request, reply.response);
  if (lock_change.has_acquired() && reply.get_status())
    lock_queues_.record_grant(lock_change.inode_id(), session_id, lock_change.acquired());
  if (request.has_set_file_locks()) lock_queues_.wake_waiters(lock_change.inode_id());
  if (const pb::Outcome& outcome = reply.response.outcome(); outcome.write_lease_id() != 0) {
    pb::WriteLease lease;
    lease.set_inode_id(outcome.attributes().inode_id());
    lease.set_lease_id(outcome.write_lease_id());
    static_cast<void>(leases_.renew_write_lease(lease, connection_id));
  }
  if (file_watches_.finish_mutation(request, connection_id, *reply.response.mutable_outcome()))
    co_await file_watches_.notify_watchers(request, *reply.response.mutable_outcome());
}

Task<> SetLeader::handle_page_lease_change(ConnectionId connection_id, pb::SetRequest& request,
                                           SetReply& reply) {
  co_await page_leases_.change_lease(connection_id, request, reply.response);
  if (file_watches_.finish_mutation(request, connection_id, *reply.response.mutable_outcome()))
    co_await file_watches_.notify_watchers(request, *reply.response.mutable_outcome());
}

Task<> SetLeader::handle_chunk_change(pb::SetRequest& request, std::vector<Bytes> payloads, SetReply& reply) {
  const bool is_bulk = has_bulk_content(payloads);
  co_await proposer_.propose(request, std::move(payloads), reply.response);
  chunk_collector_.record_chunk_changes(request);
  if (is_bulk) reply.response.set_is_contended(mutation_mix_.record_chunk_write(context_.loop.now()));
}

Task<Status> SetLeader::wait_until_readable(const pb::SetRequest& request) {
  while (true) {
    SHOAL_CO_TRY(co_await gate_.wait_until_runnable(request, true));
    const auto leased_keys = find_lease_conflicts(context_.state, request);
    if (leased_keys.empty()) co_return {};
    SHOAL_CO_TRY(co_await leases_.remove_marks({leased_keys.begin(), leased_keys.end()}));
  }
}

Task<Status> SetLeader::handle_read(ConnectionId connection_id, const pb::SetRequest& request,
                                    SetReply& reply) {
  if (request.list_wide_directory().has_timestamp()) {
    garbage_collector_.renew_pin(request.list_wide_directory().listing());
    SHOAL_CO_TRY(co_await raise_clock(request.list_wide_directory().timestamp()));
  }
  if (request.read_chunk().fence_epoch() != 0)
    SHOAL_CO_TRY(co_await chunk_collector_.apply_fence(request.read_chunk()));
  if (const pb::FindLockConflict& query = request.find_lock_conflict();
      query.has_lock() && query.queue_change() == pb::FindLockConflict::NONE) {
    co_await wait_for_announced_releases(query.inode_id(), query.session_id(), query.lock());
  } else if (query.queue_change() == pb::FindLockConflict::WAIT) {
    SHOAL_CO_TRY(context_.state.check_ownership(request));
    const bool may_try_lock = co_await lock_queues_.wait_for_turn(query);
    reply.response.set_may_try_lock(may_try_lock);
  }
  SHOAL_CO_TRY(co_await wait_until_readable(request));
  if (request.has_renew_write_lease())
    co_return leases_.renew_write_lease(request.renew_write_lease(), connection_id);
  if (request.has_renew_page_lease())
    co_return page_leases_.renew_lease(connection_id, request, *reply.response.mutable_outcome());
  if (request.has_watch_interest()) file_watches_.grant_watches(request, connection_id, reply.response);
  if (request.has_read_chunk()) co_return co_await read_chunk(context_.state, request.read_chunk(), reply);
  if (request.has_renew_handles()) {
    garbage_collector_.renew_handles(request.renew_handles());
    closed_files_.renew_handles(request.renew_handles());
    file_uses_.record_reply(connection_id, request, reply.response);
    co_return {};
  }
  if (request.has_announce_move()) {
    co_await move_announcer_.announce_move(request.announce_move(), request.session_id());
    co_return {};
  }
  SHOAL_CO_TRY(read_state(context_.state, context_.moves, request, reply.response));
  file_uses_.record_reply(connection_id, request, reply.response);
  if (request.watches_moves() && reply.response.outcome().attributes().has_directory())
    move_announcer_.add_watch(request.get_attributes(), request.session_id(), connection_id);
  if (request.lease_interest() != pb::LEASE_INTEREST_NONE)
    leases_.grant_read_lease(request, connection_id, reply.response);
  if (request.has_find_lock_conflict()) update_lock_queue(request.find_lock_conflict());
  co_return {};
}

Task<> SetLeader::wait_for_announced_releases(InodeId inode_id, std::uint64_t session_id,
                                              const pb::FileLock& lock) {
  const MonotonicTime latest_deadline = context_.loop.now() + LockQueues::kReleaseTimeout;
  while (const auto conflict = find_lock_conflict(context_.state, inode_id, session_id, lock)) {
    const MonotonicTime deadline =
        std::min(lock_queues_.get_release_deadline(inode_id, *conflict), latest_deadline);
    if (deadline <= context_.loop.now()) break;
    co_await context_.command_applied.wait_for(deadline - context_.loop.now());
  }
}

void SetLeader::update_lock_queue(const pb::FindLockConflict& query) {
  if (query.queue_change() == pb::FindLockConflict::LEAVE) {
    lock_queues_.remove_waiter(query.inode_id(), query.session_id(), query.lock());
    lock_queues_.wake_waiters(query.inode_id());
  } else if (query.queue_change() == pb::FindLockConflict::ANNOUNCE_RELEASE) {
    lock_queues_.announce_release(query.inode_id(), query.lock());
  }
}

Task<> SetLeader::handle_import(pb::SetRequest& request, std::vector<Bytes> payloads, SetReply& reply) {
  std::optional<pb::FileUses> uses;
  if (request.has_moved_file_uses()) uses = request.moved_file_uses();
  request.clear_moved_file_uses();
  co_await proposer_.propose(request, std::move(payloads), reply.response);
  if (uses && reply.response.move_status().transferred())
    file_uses_.import_moved_uses(*uses, request.import_batch().move());
}

Task<Status> SetLeader::raise_clock(Timestamp timestamp) {
  if (context_.state.get_clock() >= timestamp || !is_enforced(SafetyRule::kRaiseClockBeforeListing))
    co_return {};
  pb::SetCommand command;
  command.mutable_request()->set_clock(timestamp);
  command.mutable_raise_clock();
  co_return to_status((co_await context_.propose(command)).outcome());
}

Task<Status> SetLeader::handle_resolve(pb::SetRequest& request) {
  SHOAL_CO_TRY(co_await gate_.wait_until_runnable(request, true));
  // The state is current and holds only committed entries, so a missing intent is durably resolved.
  auto& resolutions = *request.mutable_resolve()->mutable_resolutions();
  const auto resolved = std::ranges::remove_if(resolutions, [this](const pb::Resolution& resolution) {
    return context_.state.transactions.find_intent(resolution.slot(), get_transaction_id(resolution)) ==
           nullptr;
  });
  resolutions.erase(resolved.begin(), resolved.end());
  if (resolutions.empty()) co_return {};
  co_return co_await gate_.propose_resolutions(request);
}

Task<> SetLeader::handle_touch(pb::SetRequest& request, SetReply& reply) {
  co_await proposer_.propose(request, {}, reply.response, Urgency::kDeferred);
  for (const pb::DirectoryTime& time : request.touch_directories().times())
    leases_.invalidate_directory_times(time.directory_id());
}

Task<> SetLeader::handle_pin(pb::SetRequest& request, SetReply& reply) {
  garbage_collector_.renew_pin(request.pin_listing());
  const bool is_renewal = context_.state.pins.find_covering(ListingPins::get_pin_id(request.pin_listing()),
                                                            SlotSet(request.slots())) != nullptr;
  return is_renewal ? reply_with_status(gate_.wait_until_runnable(request, true), reply)
                    : proposer_.propose(request, {}, reply.response);
}

Task<Status> SetLeader::handle_pull_entries(const pb::SetRequest& request, SetReply& reply) {
  SHOAL_CO_TRY(co_await gate_.wait_until_runnable(request, false));
  co_return co_await widener_.pull_entries(request, reply.response);
}

Task<Status> SetLeader::handle_run_move(const pb::SetRequest& request, SetReply& reply) {
  SHOAL_CO_ASSIGN(pb::MoveStatus status, co_await move_sender_.run_move(request));
  *reply.response.mutable_move_status() = std::move(status);
  co_return {};
}

}  // namespace shoal
