#include "server/admission/request_gate.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>

#include "base/common/safety_rule.h"
#include "server/admission/conflicts.h"
#include "state/namespace/steps.h"

namespace shoal {
namespace {

constexpr Duration kAcquisitionWait = 200ms;
// Most blockers are already committed and about to be resolved, so even a younger transaction waits briefly.
constexpr Duration kYieldDelay = 10ms;
// The link steps of one inode can usually hold its lock together.
constexpr TurnSharing kLinkStepSharing{.group = 1, .capacity = 64};
constexpr Duration kAbandonmentCheckPeriod = 3s;
// Longer than a failover of the set that has the decision.
constexpr Duration kStalledRecoveryAge = 2s;

// Returns how long a transaction may block a request before it is aborted. It grows with each attempt, so
// that a slow client still finishes.
Duration get_grace_period(const pb::Transaction& transaction) {
  return 250ms * (1 << std::min(transaction.attempt_index(), 3U));
}

// The delay grows with the attempts, in case resolutions take longer than it. A detach belongs to a removal
// that holds locks but has no priority here, so it always yields, before any grace period can end.
Duration get_yield_delay(const pb::SetRequest& request) {
  if (request.has_detach_directory()) return 4 * kYieldDelay;
  return kYieldDelay * (1 << std::min(find_transaction(request)->attempt_index(), 6U));
}

std::string make_queue_key(const Lock& lock) { return lock.key + (lock.is_exclusive ? 'X' : 'S'); }

bool holds_locks(const pb::SetRequest& request) {
  const pb::Transaction* requester = find_transaction(request);
  return requester != nullptr &&
         (request.has_execute() || request.prepare().step_index() > 0 || requester->has_peer_slot());
}

bool must_yield(const pb::SetRequest& request, const Blocker& blocker) {
  if (!holds_locks(request)) return false;
  const pb::Transaction* requester = find_transaction(request);
  return blocker.transaction == nullptr ||
         std::tuple(blocker.transaction->priority(), blocker.transaction->session_id()) <=
             std::tuple(requester->priority(), requester->session_id());
}

}  // namespace

RequestGate::RequestGate(LeaderContext& context) : context_(context) {
  if (is_enforced(SafetyRule::kBreakTransactionDeadlock)) tasks_.spawn(recover_abandoned_transactions());
}

bool RequestGate::is_acquiring(const pb::SetRequest& request) const {
  return context_.state.get_slot_map().get_max_epoch(get_request_slots(request)) < request.slot_epoch();
}

bool RequestGate::is_recovery_stalled(TransactionId transaction_id) const {
  const auto recovery = recovering_.find(transaction_id);
  return recovery != recovering_.end() && context_.loop.now() - recovery->second >= kStalledRecoveryAge;
}

std::optional<Blocker> RequestGate::apply_bypass(const pb::SetRequest& request, Blocker blocker) const {
  if (blocker.transaction == nullptr) return blocker;
  if (request.has_prepare() && resolving_.contains(get_transaction_id(*blocker.transaction)))
    return std::nullopt;
  if (!request.has_get_attributes()) return blocker;
  // A kernel reads the attributes of every directory of a path. So an entry whose transaction cannot be
  // recovered blocks only its own name.
  for (const pb::Intent* intent :
       context_.state.transactions.list_holding_intents(make_inode_key(request.get_attributes()))) {
    const bool is_stalled = is_recovery_stalled(get_transaction_id(intent->transaction()));
    const pb::EntryName* name = find_entry_name(intent->step());
    const bool locks_parent = name != nullptr && name->directory_id() == request.get_attributes();
    if (is_hold_step(intent->step()) || (is_stalled && locks_parent)) continue;
    blocker.transaction = &intent->transaction();
    return blocker;
  }
  return std::nullopt;
}

bool RequestGate::may_pass_waiters(const std::string& key, const pb::Transaction& transaction) const {
  return std::ranges::any_of(
      context_.state.transactions.list_holding_intents(key), [&](const pb::Intent* intent) {
        const TransactionId holder_id = get_transaction_id(intent->transaction());
        return holder_id == get_transaction_id(transaction) || is_recovery_stalled(holder_id);
      });
}

std::optional<Duration> RequestGate::check_grace_period(const pb::Transaction& transaction) {
  const MonotonicTime now = context_.loop.now();
  auto& blocking_since = blocking_since_[{transaction.session_id(), transaction.sequence()}];
  if (!blocking_since) blocking_since = now;
  const Duration remaining_grace = *blocking_since + get_grace_period(transaction) - now;
  if (remaining_grace > 0s) return remaining_grace;
  start_recovery(transaction);
  return std::nullopt;
}

Task<Status> RequestGate::wait_until_runnable(const pb::SetRequest& request, bool is_read,
                                              RecordQueues::Ticket* ticket) {
  RecordQueues::Ticket own_ticket(queues_);
  if (ticket == nullptr) ticket = &own_ticket;
  std::optional<MonotonicTime> start_time;
  while (true) {
    while (is_read && context_.deadlines.has_overdue_proposal()) {
      // The destination of a move relies on this set to redirect renewals.
      SHOAL_CO_TRY(context_.state.check_ownership(request));
      co_await sleep_for(context_.loop, kYieldDelay);
    }
    if (is_read && !context_.log.has_leader_lease()) {
      ticket->leave_queue();
      SHOAL_CO_TRY(co_await context_.log.confirm_leadership());
    }
    const Status ownership = context_.state.check_ownership(request);
    std::optional<Blocker> blocker;
    if (ownership) {
      SHOAL_CO_ASSIGN(blocker, find_blocker(context_.state, request));
    }
    if (blocker) blocker = apply_bypass(request, *blocker);
    if (ownership && (blocker || !is_read)) {
      choose_queue(request, blocker, *ticket);
    } else {
      ticket->leave_queue();
    }
    if (ownership && !blocker && !ticket->is_waiting()) {
      if (const std::string* key = ticket->find_key(); key != nullptr && !takes_lock(request, *key))
        ticket->leave_queue();
      co_return {};
    }

    if (!start_time) start_time = context_.loop.now();
    ++waiter_count_;
    const absl::Cleanup finish_wait = [this] { --waiter_count_; };
    if (ticket->is_waiting()) {
      SHOAL_CO_TRY(co_await wait_for_turn(request, *start_time, *ticket));
      continue;
    }
    Duration delay = kAcquisitionWait;
    if (blocker) {
      SHOAL_CO_ASSIGN(delay, handle_blocker(request, *blocker, *start_time));
    } else if (!is_acquiring(request) || context_.loop.now() - *start_time >= kAcquisitionWait) {
      co_return ownership;
    }
    context_.log.flush_deferred();
    co_await context_.command_applied.wait_for(delay);
  }
}

void RequestGate::choose_queue(const pb::SetRequest& request, const std::optional<Blocker>& blocker,
                               RecordQueues::Ticket& ticket) {
  if (blocker && !blocker->lock) return ticket.leave_queue();
  const TurnSharing sharing = is_link_step(request.prepare().step()) ? kLinkStepSharing : TurnSharing();
  if (blocker)
    return ticket.join_queue(make_queue_key(*blocker->lock), context_.get_priority(request), sharing);
  if (queues_.empty() || ticket.find_key() != nullptr) return;
  // A lock that has just been released goes to its waiters first.
  const ReadSet reads = get_read_set(context_.state, request);
  for (const Lock& lock : reads.locks) {
    if (std::string key = make_queue_key(lock); queues_.contains(key))
      return ticket.join_queue(std::move(key), context_.get_priority(request), sharing);
    // New shared holders would starve an exclusive waiter.
    if (std::string key = make_queue_key({lock.key, true});
        request.has_prepare() && queues_.contains(key) &&
        !may_pass_waiters(lock.key, request.prepare().transaction()))
      return ticket.join_queue(std::move(key), context_.get_priority(request), sharing);
  }
}

// An earlier waiter may be blocked by the locks of this request's transaction.
Task<Status> RequestGate::wait_for_turn(const pb::SetRequest& request, MonotonicTime start_time,
                                        RecordQueues::Ticket& ticket) {
  const bool yields = holds_locks(request) && is_enforced(SafetyRule::kBreakTransactionDeadlock);
  const MonotonicTime deadline = start_time + (yields ? get_yield_delay(request) : kMaxQueueWait);
  const bool has_turn = co_await ticket.wait_for_turn(deadline - context_.loop.now());
  if (has_turn) co_return {};
  co_return yields ? ErrorCode::kConflict : ErrorCode::kUnavailable;
}

bool RequestGate::takes_lock(const pb::SetRequest& request, const std::string& queue_key) {
  if (!request.has_prepare() || !queue_key.ends_with('X')) return false;
  if (std::ranges::count(get_read_set(context_.state, request).locks, queue_key, make_queue_key) == 0)
    return false;
  // The resolution ahead of it can change the result of the check.
  const Result<std::optional<Blocker>> blocker = find_blocker(context_.state, request);
  if (!blocker) return false;
  if (blocker->has_value()) return true;
  pb::Outcome unused_outcome;
  StepContext step_context{.outcome = unused_outcome};
  return static_cast<bool>(check_step(context_.state, request.prepare().step(), step_context));
}

Result<Duration> RequestGate::handle_blocker(const pb::SetRequest& request, const Blocker& blocker,
                                             MonotonicTime start_time) {
  const MonotonicTime now = context_.loop.now();
  if (now - start_time >= kMaxQueueWait) return ErrorCode::kUnavailable;
  Duration delay = start_time + kMaxQueueWait - now;
  if (!is_enforced(SafetyRule::kBreakTransactionDeadlock)) return delay;
  if (blocker.transaction != nullptr)
    delay = std::min(delay, check_grace_period(*blocker.transaction).value_or(delay));
  if (request.has_get_attributes()) {
    // It can bypass the intents only once all are stalled, so their periods run at the same time.
    for (const pb::Intent* intent :
         context_.state.transactions.list_holding_intents(make_inode_key(request.get_attributes()))) {
      if (!is_hold_step(intent->step())) check_grace_period(intent->transaction());
    }
  } else if (blocker.lock && blocker.lock->is_exclusive) {
    // So do those of the shared holders, of which one dead client can have many.
    const pb::Transaction* requester = find_transaction(request);
    for (const pb::Intent* intent : context_.state.transactions.list_holding_intents(blocker.lock->key)) {
      if (requester == nullptr || get_transaction_id(intent->transaction()) != get_transaction_id(*requester))
        check_grace_period(intent->transaction());
    }
  }
  if (request.has_detach_directory() || must_yield(request, blocker)) {
    const Duration yield_delay = get_yield_delay(request);
    if (now - start_time >= yield_delay) return ErrorCode::kConflict;
    delay = std::min(delay, start_time + yield_delay - now);
  }
  return delay;
}

Task<Status> RequestGate::propose_resolutions(const pb::SetRequest& request) {
  pb::SetCommand command;
  *command.mutable_request() = request;
  if (waiter_count_ == 0)
    co_return to_status((co_await context_.propose(command, {}, Urgency::kDeferred)).outcome());
  const auto& resolutions = request.resolve().resolutions();
  for (const pb::Resolution& resolution : resolutions) resolving_.insert(get_transaction_id(resolution));
  // The waiters resume from the event loop, and so after the proposal has started.
  context_.command_applied.notify_all();
  const pb::SetResponse response = co_await context_.propose(command);
  for (const pb::Resolution& resolution : resolutions) resolving_.erase(get_transaction_id(resolution));
  co_return to_status(response.outcome());
}

void RequestGate::start_recovery(const pb::Transaction& transaction) {
  if (recovering_.emplace(get_transaction_id(transaction), context_.loop.now()).second)
    tasks_.spawn(recover(transaction));
}

Task<> RequestGate::recover(pb::Transaction transaction) {
  const TransactionId transaction_id = get_transaction_id(transaction);
  Timestamp prepared_at = 0;
  if (transaction.has_peer_slot()) {
    prepared_at =
        context_.state.transactions.find_intent(transaction.decision_slot(), transaction_id)->prepared_at();
    transaction = make_peer_transaction(transaction);
  }
  pb::SetRequest request;
  *request.mutable_recover_transaction() = transaction;
  const auto is_own_intent = [&](const auto& item) {
    return get_transaction_id(item.second.transaction()) == transaction_id;
  };
  SetReply reply;
  // The transaction counts as stalled for the whole outage.
  do {
    reply = co_await context_.router.call_slot(transaction.decision_slot(), request);
  } while (reply.get_code() == ErrorCode::kTimeout &&
           std::ranges::any_of(context_.state.transactions.get_intents(), is_own_intent));
  if (reply.get_status()) {
    pb::Decision decision = reply.response.outcome().decision();
    decision.set_timestamp(std::max(decision.timestamp(), prepared_at));
    std::vector<Task<Status>> resolutions;
    for (const auto& [key, intent] : context_.state.transactions.get_intents()) {
      if (get_transaction_id(intent.transaction()) != transaction_id) continue;
      const Slot slot = get_step_slot(intent.step());
      pb::SetCommand command;
      command.mutable_request()->set_clock(decision.timestamp());
      *command.mutable_request()->mutable_resolve()->add_resolutions() =
          make_resolution(transaction_id, slot, decision.committed(), decision.timestamp());
      resolutions.push_back(context_.propose_for_slot(slot, std::move(command)));
    }
    co_await await_all(context_.loop, std::move(resolutions));
  }
  recovering_.erase(transaction_id);
}

// The permitted age doubles with each attempt, so that a transaction with many slow steps still finishes.
Task<> RequestGate::recover_abandoned_transactions() {
  co_await context_.wait_for_verified_ownership();
  std::map<TransactionId, int> check_counts;
  while (true) {
    std::map<TransactionId, int> previous_counts = std::exchange(check_counts, {});
    for (const auto& [key, intent] : context_.state.transactions.get_intents()) {
      const TransactionId transaction_id = get_transaction_id(intent.transaction());
      const int previous_count = previous_counts[transaction_id];
      check_counts[transaction_id] = previous_count + 1;
      if (previous_count >= 1 << std::min(intent.transaction().attempt_index(), 4U))
        start_recovery(intent.transaction());
    }
    co_await sleep_for(context_.loop, kAbandonmentCheckPeriod);
  }
}

}  // namespace shoal
