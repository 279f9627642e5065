// The leader's heartbeat rounds, and what a majority's replies prove: the lease and the read index.
#pragma once

#include <deque>

#include "raft/quorum.h"
#include "raft/scheduled_call.h"
#include "raft/slow_member_detector.h"

namespace shoal::raft {

class Heartbeats {
 public:
  Heartbeats(Node& node, Quorum& quorum, const SlowMemberDetector& slow_members);

  [[nodiscard]] bool is_idle() const { return quiet_tick_count_ == kMinIdleTickCount; }
  [[nodiscard]] Duration get_interval() const;
  // Call once per interval. Returns false once no majority has replied for quorum_timeout.
  [[nodiscard]] bool handle_tick();
  // Starts a round at the end of this loop iteration.
  void request_round() { round_call_.schedule(); }
  // Starts a round that tells the followers to open their connections to the other voters.
  void announce_handover();
  void handle_reply(RemoteMember& member, const wire::HeartbeatReply& reply);
  // Call after a change of the voters or of which of them count.
  void update_lease();
  void end_retention_before(LogIndex index) { min_retained_index_ = std::max(min_retained_index_, index); }

  [[nodiscard]] std::uint64_t get_round() const { return round_; }
  [[nodiscard]] bool has_lease() const;
  [[nodiscard]] MonotonicTime get_lease_expiry() const { return lease_expiry_; }
  // As in ReplicatedLog.
  [[nodiscard]] MonotonicTime get_unanimous_round_time() const;
  // Succeeds once a majority has answered a round that started after this call.
  Future<Status> confirm_term();
  void fail_waiters();

 private:
  struct Waiter {
    std::uint64_t round;
    Promise<Status> promise;
  };

  static constexpr int kMinIdleTickCount = 20;

  [[nodiscard]] bool is_quiet() const;

  void send_round();
  void add_rebuild_order(const RemoteMember& member, wire::Heartbeat& heartbeat) const;
  void set_retention(wire::Heartbeat& heartbeat);

  Node& node_;
  Quorum& quorum_;
  const SlowMemberDetector& slow_members_;
  std::uint64_t round_ = 0;
  std::uint64_t confirmed_round_ = 0;
  // A sum of intervals, not elapsed time, so that a stall of the leader itself does not count.
  Duration unconfirmed_duration_{};
  int quiet_tick_count_ = 0;
  bool announces_handover_ = false;
  LogIndex previous_tick_last_index_ = 0;
  LogIndex min_retained_index_ = 0;
  MonotonicTime lease_expiry_ = MonotonicTime::min();
  std::deque<Waiter> waiters_;
  ScheduledCall round_call_;
};

}  // namespace shoal::raft
