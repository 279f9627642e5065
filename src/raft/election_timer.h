// Detects the silence of the leader, and keeps the promise on which the leader's lease rests.
//
// The timeout grows by an allowance when the machine shows signs of overload, so that a slow leader is not
// replaced again and again. The allowance halves every 10 s.
#pragma once

#include "base/runtime/event_loop.h"
#include "raft/replica_options.h"

namespace shoal::raft {

class ElectionTimer {
 public:
  ElectionTimer(EventLoop& loop, const ReplicaOptions& options, Callback on_timeout)
      : loop_(loop),
        options_(options),
        on_timeout_(std::move(on_timeout)),
        jitter_(generate_jitter(loop, options.heartbeat_interval)),
        timer_(loop) {}

  // Promises to grant no vote for `duration`, even if the leader disconnects.
  void renew_promise(Duration duration);
  // Assumes for `timeout` that the leader is alive, and postpones the deadline.
  void record_contact(Duration timeout);
  // While the leader is disconnected, only the promise delays a campaign, and the jitter is short.
  void set_leader_disconnected(bool is_disconnected) { is_leader_disconnected_ = is_disconnected; }
  [[nodiscard]] bool is_leader_presumed_alive() const;

  // Each replaces the deadline, and adds jitter to it. No deadline precedes get_presumed_expiry().
  void postpone() { set_delay(get_timeout()); }
  void set_delay(Duration delay);
  void cancel();

  // Reports that a timer, a disk write or a heartbeat was late by `delay`.
  void record_stall(Duration delay);
  // Reports that a leader was replaced although it was alive.
  void record_false_alarm();
  [[nodiscard]] Duration get_timeout() const { return options_.election_timeout + get_allowance(); }

 private:
  [[nodiscard]] MonotonicTime get_presumed_expiry() const;
  void arm();
  void handle_expiry();
  [[nodiscard]] Duration get_allowance() const;
  void raise_allowance(Duration allowance);

  EventLoop& loop_;
  const ReplicaOptions& options_;
  Callback on_timeout_;
  Duration jitter_;  // Drawn again at each timeout.
  MonotonicTime promise_expiry_ = MonotonicTime::min();
  MonotonicTime contact_expiry_ = MonotonicTime::min();
  bool is_leader_disconnected_ = false;
  MonotonicTime deadline_;
  // A later deadline does not restart the timer, which checks the deadline when it fires.
  MonotonicTime armed_time_ = MonotonicTime::max();
  bool is_extended_ = false;
  Duration allowance_{};
  MonotonicTime allowance_time_;
  Timer timer_;
};

}  // namespace shoal::raft
