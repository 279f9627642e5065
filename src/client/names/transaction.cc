#include "client/names/transaction.h"

#include <algorithm>

#include "protocol/transaction_id.h"
#include "routing/call_age.h"
#include "routing/reachability.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxConcurrentPrepareCount = 256;

bool needs_new_plan(ErrorCode code) {
  return code == ErrorCode::kConflict || code == ErrorCode::kDirectoryIsWide ||
         code == ErrorCode::kNeedsTransaction;
}

std::vector<Slot> remove_duplicates(std::vector<Slot> slots) {
  std::ranges::sort(slots);
  const auto duplicates = std::ranges::unique(slots);
  slots.erase(duplicates.begin(), duplicates.end());
  return slots;
}

}  // namespace

Transaction::Transaction(Session& session, MonotonicTime call_start_time, Timestamp priority,
                         std::uint32_t attempt_index, bool is_first_attempt)
    : session_(session), call_start_time_(call_start_time), is_first_attempt_(is_first_attempt) {
  identity_.set_session_id(session.id);
  identity_.set_sequence(session.allocate_sequence());
  identity_.set_started_at(session.router.get_clock());
  identity_.set_priority(priority);
  identity_.set_attempt_index(attempt_index);
}

Task<Status> Transaction::run(Session& session, Plan plan) {
  const MonotonicTime start_time = session.get_loop().now();
  const MonotonicTime deadline = start_time + session.router.get_request_timeout();
  const Timestamp priority = session.router.get_clock();
  Backoff backoff(session.get_loop(), 1ms, 200ms);
  bool is_first_attempt = true;
  for (std::uint32_t conflict_count = 0; session.get_loop().now() < deadline;) {
    Transaction transaction(session, start_time, priority, conflict_count,
                            std::exchange(is_first_attempt, false));
    Status status = co_await plan(transaction);
    if (!transaction.participant_slots_.empty()) status = co_await transaction.finish(std::move(status));
    transaction.finish_directory_changes();
    if (!needs_new_plan(status.code())) co_return status;
    if (status.code() == ErrorCode::kConflict && ++conflict_count > 1) co_await backoff.wait();
  }
  co_return Error{ErrorCode::kTimeout,
                  "the operation kept conflicting with others until the request timeout"};
}

Task<pb::Outcome> Transaction::send_mutation(Slot slot, pb::SetRequest request, std::vector<Bytes> payloads) {
  request.set_has_placement_alternative(has_placement_alternative_);
  set_call_age(request, session_.get_loop().now() - call_start_time_);
  SetReply reply = co_await session_.call_mutation(slot, std::move(request), std::move(payloads));
  if (reply.get_code() == ErrorCode::kDirectoryIsWide) {
    session_.record_wide_directory(reply.response.outcome().attributes().inode_id());
  }
  co_return std::move(*reply.response.mutable_outcome());
}

void Transaction::record_steps(std::span<const pb::Step> steps) {
  for (const pb::Step& step : steps) {
    const pb::EntryName* name = find_entry_name(step);
    if (name == nullptr || !name->wide() ||
        std::ranges::count(changed_wide_directories_, name->directory_id()) != 0)
      continue;
    changed_wide_directories_.push_back(name->directory_id());
    session_.directory_times.start_change(name->directory_id());
  }
}

void Transaction::finish_directory_changes() {
  for (const InodeId directory_id : changed_wide_directories_) {
    if (phase_ == Phase::kUnknown) {
      session_.directory_times.abandon_change(directory_id);
    } else {
      session_.directory_times.finish_change(directory_id,
                                             phase_ == Phase::kCommitted ? &outcome_.decision() : nullptr);
    }
  }
}

Task<pb::Outcome> Transaction::send_prepare(pb::Transaction identity, pb::Step step, std::size_t step_index,
                                            std::vector<Bytes> payloads) {
  const Slot slot = get_step_slot(step);
  record_steps({&step, 1});
  pb::SetRequest request;
  pb::Prepare& prepare = *request.mutable_prepare();
  *prepare.mutable_transaction() = std::move(identity);
  *prepare.mutable_step() = std::move(step);
  prepare.set_step_index(step_index);
  pb::Outcome outcome = co_await send_mutation(slot, std::move(request), std::move(payloads));
  if (to_status(outcome)) participant_slots_.push_back(slot);
  co_return outcome;
}

Task<Status> Transaction::prepare(pb::Step step, std::vector<Bytes> payloads) {
  if (participant_slots_.empty() && !session_.is_same_set(get_step_slot(step), identity_.decision_slot()))
    SHOAL_CO_TRY(co_await wait_until_reachable(session_.router, identity_.decision_slot()));
  phase_ = Phase::kPreparing;
  outcome_ =
      co_await send_prepare(identity_, std::move(step), participant_slots_.size(), std::move(payloads));
  co_return to_status(outcome_);
}

Task<Result<std::vector<pb::Outcome>>> Transaction::prepare_concurrently(std::vector<pb::Step> steps) {
  // A leader assumes that the sender of step 0 holds no lock.
  SHOAL_CO_TRY(co_await prepare(std::move(steps.front())));
  std::vector<Task<pb::Outcome>> requests;
  for (pb::Step& step : std::span(steps).subspan(1))
    requests.push_back(send_prepare(identity_, std::move(step), participant_slots_.size() + requests.size()));
  std::vector<pb::Outcome> outcomes =
      co_await await_all(session_.get_loop(), std::move(requests), kMaxConcurrentPrepareCount);
  for (const pb::Outcome& outcome : outcomes) SHOAL_CO_TRY(to_status(outcome));
  outcomes.insert(outcomes.begin(), outcome_);
  co_return std::move(outcomes);
}

bool Transaction::may_commit_in_parallel(Slot left, Slot right) const {
  return is_first_attempt_ && !session_.is_same_set(left, right);
}

Task<Status> Transaction::commit_in_parallel(pb::Step first, pb::Step second) {
  identity_.set_decision_slot(get_step_slot(first));
  identity_.set_peer_slot(get_step_slot(second));
  SHOAL_CO_TRY(co_await wait_until_reachable(session_.router, identity_.decision_slot()));
  SHOAL_CO_TRY(co_await wait_until_reachable(session_.router, identity_.peer_slot()));
  std::vector<Task<pb::Outcome>> requests;
  requests.push_back(send_prepare(identity_, std::move(first), 0));
  requests.push_back(send_prepare(make_peer_transaction(identity_), std::move(second), 0));
  std::vector<pb::Outcome> outcomes = co_await await_all(session_.get_loop(), std::move(requests));
  for (const pb::Outcome& outcome : outcomes) {
    if (get_error_code(outcome) != ErrorCode::kTimeout) continue;
    phase_ = Phase::kUnknown;
    co_return to_status(outcome);
  }
  if (participant_slots_.size() < outcomes.size()) {
    phase_ = Phase::kRefused;
    co_return ErrorCode::kNeedsTransaction;
  }
  outcome_ = std::move(outcomes[0]);
  if (outcomes[1].decision().timestamp() > outcome_.decision().timestamp())
    *outcome_.mutable_decision() = outcomes[1].decision();
  phase_ = Phase::kCommitted;
  co_return {};
}

Task<Status> Transaction::commit(std::vector<pb::Step> steps, std::vector<Bytes> payloads) {
  const Slot slot = steps.empty() ? identity_.decision_slot() : get_step_slot(steps.front());
  record_steps(steps);
  pb::SetRequest request;
  pb::Execute& execute = *request.mutable_execute();
  for (pb::Step& step : steps) *execute.add_steps() = std::move(step);
  if (!participant_slots_.empty()) {
    *execute.mutable_transaction() = identity_;
    const std::vector<Slot> slots = remove_duplicates(participant_slots_);
    execute.mutable_participant_slots()->Add(slots.begin(), slots.end());
  }
  outcome_ = co_await send_mutation(slot, std::move(request), std::move(payloads));
  const Status status = to_status(outcome_);
  if (!status) {
    phase_ = status.code() == ErrorCode::kTimeout ? Phase::kUnknown : Phase::kRefused;
    co_return status;
  }
  phase_ = Phase::kCommitted;
  co_return {};
}

Task<Status> Transaction::finish(Status status) {
  if (phase_ == Phase::kUnknown) co_return status;
  if (phase_ == Phase::kPreparing && !needs_new_plan(status.code()) && status.code() != ErrorCode::kTimeout) {
    // The error is right only if the earlier steps were still locked when it was found.
    pb::SetRequest request;
    *request.mutable_check_undecided() = identity_;
    const SetReply reply = co_await session_.router.call_slot(identity_.decision_slot(), std::move(request));
    if (!reply.get_status()) status = reply.get_status();
  }
  for (const Slot slot : remove_duplicates(participant_slots_)) {
    pb::SetRequest request;
    *request.mutable_resolve()->add_resolutions() = make_resolution(
        get_transaction_id(identity_), slot, phase_ == Phase::kCommitted, outcome_.decision().timestamp());
    session_.send_cleanup(slot, std::move(request));
  }
  co_return status;
}

}  // namespace shoal
