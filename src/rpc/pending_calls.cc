#include "rpc/pending_calls.h"

#include "base/runtime/timer_queue.h"
#include "rpc/admission_client.h"

namespace shoal {
namespace {

// A scan visits every call, so it runs this long after the earliest deadline and expires calls in batches.
constexpr Duration kTimeoutSlack = 20ms;

}  // namespace

std::uint64_t PendingCalls::add_call(Duration timeout, Promise<Result<Message>> reply,
                                     bool accepts_late_reply, bool has_payloads) {
  const MonotonicTime current_time = loop_.now();
  calls_.emplace(++last_call_id_,
                 Call{current_time, timeout, std::move(reply), accepts_late_reply, has_payloads});
  schedule_scan(compute_deadline(current_time, timeout), current_time);
  return last_call_id_;
}

void PendingCalls::complete_call(std::uint64_t call_id, Result<Message> result) {
  const auto call = calls_.extract(call_id);
  if (!call) return;
  queue_delay_.record_reply(call.mapped().start_time, loop_.now());
  call.mapped().reply.set_value(std::move(result));
}

bool PendingCalls::accepts_late_replies() const {
  return std::ranges::any_of(calls_, [](const auto& entry) { return entry.second.accepts_late_reply; });
}

bool PendingCalls::has_queued_reads() const {
  return std::ranges::any_of(calls_, [](const auto& entry) { return entry.second.is_queued_read(); });
}

void PendingCalls::expire_queued_reads() {
  for (const auto& [call_id, call] : calls_) {
    if (call.is_queued_read())
      call.reply.set_value(
          make_error(ErrorCode::kTimeout, "{}: no answer while the call waited for admission", address_));
  }
  remove_expired_calls();
}

bool PendingCalls::suspend_timeout(std::uint64_t call_id) {
  const auto position = calls_.find(call_id);
  if (position == calls_.end() || position->second.reply.has_value()) return false;
  position->second.is_timeout_suspended = true;
  return true;
}

bool PendingCalls::restart_timeout(std::uint64_t call_id) {
  const auto position = calls_.find(call_id);
  if (position == calls_.end() || position->second.reply.has_value()) return false;
  Call& call = position->second;
  call.is_timeout_suspended = false;
  call.start_time = loop_.now();
  call.timeout = std::max(call.timeout, kMinTimeoutAfterGrant);
  schedule_scan(compute_deadline(call.start_time, call.timeout), call.start_time);
  return true;
}

MonotonicTime PendingCalls::get_deadline(const Call& call, MonotonicTime current_time) const {
  if (call.is_timeout_suspended) return MonotonicTime::max();
  const MonotonicTime deadline = compute_deadline(call.start_time, call.timeout);
  if (call.accepts_late_reply && current_time >= deadline)
    return queue_delay_.extend_deadline(call.start_time, deadline);
  // A timely reply would have preceded that of a call which started after the deadline.
  if (progress_time_ <= call.start_time || queue_delay_.get_answered_start_time() > deadline) return deadline;
  return compute_deadline(std::min(progress_time_, call.start_time + kMaxTimeoutExtension), call.timeout);
}

void PendingCalls::fail_all_calls(const Error& error) {
  for (const auto& [call_id, call] : std::exchange(calls_, {})) call.reply.set_value(error);
}

void PendingCalls::fail_calls_through(std::uint64_t max_call_id, const Error& error) {
  absl::erase_if(calls_, [&](const auto& entry) {
    if (entry.first <= max_call_id) entry.second.reply.set_value(error);
    return entry.first <= max_call_id;
  });
}

void PendingCalls::remove_expired_calls() {
  const MonotonicTime current_time = loop_.now();
  MonotonicTime earliest_deadline = MonotonicTime::max();
  absl::erase_if(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    const MonotonicTime deadline = get_deadline(call, current_time);
    if (deadline <= current_time) {
      call.reply.set_value(make_error(ErrorCode::kTimeout, "{}: call timed out", address_));
    }
    if (!call.reply.has_value()) earliest_deadline = std::min(earliest_deadline, deadline);
    if (call.reply.has_value() && on_expiry_) on_expiry_(entry.first);
    return call.reply.has_value();
  });
  if (calls_.empty()) calls_.rehash(0);
  timer_.cancel();
  scan_deadline_ = MonotonicTime::max();
  schedule_scan(earliest_deadline, current_time);
}

void PendingCalls::schedule_scan(MonotonicTime deadline, MonotonicTime current_time) {
  if (deadline >= scan_deadline_) return;
  scan_deadline_ = deadline;
  timer_.start(deadline - current_time + kTimeoutSlack, [this] { remove_expired_calls(); });
}

}  // namespace shoal
