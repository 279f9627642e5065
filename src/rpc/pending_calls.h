// The calls on one connection that await a reply. One timer serves all of their timeouts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/queue_delay.h"
#include "rpc/transport.h"

namespace shoal {

class PendingCalls {
 public:
  using ExpiryHandler = absl::AnyInvocable<void(std::uint64_t call_id)>;

  // `address` is for error messages, and outlives this object. `on_expiry`, unless empty, is told of each
  // call that remove_expired_calls removes, and must not call this object.
  PendingCalls(EventLoop& loop, const Address& address, ExpiryHandler on_expiry = nullptr)
      : loop_(loop), address_(address), on_expiry_(std::move(on_expiry)), timer_(loop) {}

  // Returns the call id, which is never reused.
  std::uint64_t add_call(Duration timeout, Promise<Result<Message>> reply, bool accepts_late_reply = false,
                         bool has_payloads = false);
  // Has no effect if the call has timed out.
  void complete_call(std::uint64_t call_id, Result<Message> result);
  void fail_all_calls(const Error& error);
  void fail_calls_through(std::uint64_t max_call_id, const Error& error);
  // Restarts the timeouts of the calls that may be waiting behind other messages.
  void record_progress() { progress_time_ = loop_.now(); }
  // As in AdmissionClientOwner.
  bool suspend_timeout(std::uint64_t call_id);
  bool restart_timeout(std::uint64_t call_id);
  // Removes the calls that have timed out, and those that their callers have abandoned.
  void remove_expired_calls();

  [[nodiscard]] bool empty() const { return calls_.empty(); }
  [[nodiscard]] bool has_calls_other_than(std::uint64_t call_id) const {
    return calls_.size() > calls_.count(call_id);
  }
  // A queued read has a suspended timeout, no payloads and no Message::accepts_late_reply.
  [[nodiscard]] bool has_queued_reads() const;
  void expire_queued_reads();

  // True if any call has Message::accepts_late_reply.
  [[nodiscard]] bool accepts_late_replies() const;

 private:
  struct Call {
    MonotonicTime start_time;
    Duration timeout;
    Promise<Result<Message>> reply;
    bool accepts_late_reply = false;
    bool has_payloads = false;
    bool is_timeout_suspended = false;

    [[nodiscard]] bool is_queued_read() const {
      return is_timeout_suspended && !accepts_late_reply && !has_payloads;
    }
  };

  [[nodiscard]] MonotonicTime get_deadline(const Call& call, MonotonicTime current_time) const;
  void schedule_scan(MonotonicTime deadline, MonotonicTime current_time);

  EventLoop& loop_;
  const Address& address_;
  ExpiryHandler on_expiry_;
  absl::flat_hash_map<std::uint64_t, Call> calls_;
  std::uint64_t last_call_id_ = 0;
  MonotonicTime progress_time_;
  QueueDelay queue_delay_;
  Timer timer_;
  MonotonicTime scan_deadline_ = MonotonicTime::max();  // No call has an earlier deadline.
};

}  // namespace shoal
