// Holds the probes that a member without the leadership receives, so that a client learns of a new leader the
// moment that there is one, without polling and without asking the present one.
#pragma once

#include "base/runtime/async.h"
#include "proto/set_service.pb.h"
#include "raft/replicated_log.h"
#include "routing/leader_locator.h"

namespace shoal {

class LeaderWaiters {
 public:
  LeaderWaiters(EventLoop& loop, const ReplicatedLog& log) : loop_(loop), log_(log) {}

  // Returns at notify_leadership, when `ping` expires, or once this member follows another leader than
  // ping.silent_leader_address, if that is set.
  Task<> wait_for_leader(const pb::Ping& ping) {
    if (ping.silent_leader_address().empty()) {
      co_await leading_started_.wait_for(ping.is_long_poll() ? kLongPollDuration : kMaxProbeWait);
      co_return;
    }
    const MonotonicTime deadline = loop_.now() + kLongPollDuration;
    const std::uint64_t initial_count = leadership_count_;
    if (loop_.now() >= last_deadline_) schedule_check();
    last_deadline_ = deadline;
    while (leadership_count_ == initial_count && loop_.now() < deadline) {
      check_leader();
      if (!leader_address_.empty() && leader_address_ != ping.silent_leader_address()) break;
      co_await leader_changed_.wait_for(deadline - loop_.now());
    }
  }

  void notify_leadership() {
    ++leadership_count_;
    leading_started_.notify_all();
    leader_changed_.notify_all();
  }

 private:
  static constexpr Duration kMaxProbeWait = 250ms;
  static constexpr Duration kCheckInterval = 25ms;

  void check_leader() {
    if (const Address address = log_.get_leader_address(); std::exchange(leader_address_, address) != address)
      leader_changed_.notify_all();
  }

  void schedule_check() {
    check_timer_.start(kCheckInterval, [this] {
      check_leader();
      if (loop_.now() < last_deadline_) schedule_check();
    });
  }

  EventLoop& loop_;
  const ReplicatedLog& log_;
  Address leader_address_;
  std::uint64_t leadership_count_ = 0;
  MonotonicTime last_deadline_;  // Of the long polls. check_timer_ runs until then.
  Timer check_timer_{loop_};
  Notifier leading_started_{loop_};
  Notifier leader_changed_{loop_};
};

}  // namespace shoal
