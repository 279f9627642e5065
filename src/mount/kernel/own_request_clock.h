// Times the waits for an own thread (kernel_caller.h). Their timeouts only break deadlocks on the kernel's
// locks, so the clock stands still while the mount is answering such a thread, which can take as long as a
// failover.
#pragma once

#include <functional>

#include "base/runtime/async.h"

namespace shoal {

class OwnRequestClock {
 public:
  explicit OwnRequestClock(EventLoop& loop) : loop_(loop) {}

  void record_request() {
    if (pending_count_++ == 0) stopped_at_ = loop_.now();
  }
  void record_reply() {
    if (--pending_count_ == 0) stopped_duration_ += loop_.now() - stopped_at_;
  }

  // Returns once `is_done` is true after a notification, or after `timeout` on this clock.
  Task<> wait_for(Notifier& notifier, Duration timeout, std::function<bool()> is_done) {
    const MonotonicTime deadline = get_time() + timeout;
    // An own request can itself be part of the deadlock.
    const MonotonicTime real_deadline = loop_.now() + kMaxSlowdown * timeout;
    while (!is_done() && get_time() < deadline && loop_.now() < real_deadline)
      co_await notifier.wait_for(std::max<Duration>(deadline - get_time(), 1ms));
  }

 private:
  static constexpr int kMaxSlowdown = 100;

  [[nodiscard]] MonotonicTime get_time() const {
    return (pending_count_ == 0 ? loop_.now() : stopped_at_) - stopped_duration_;
  }

  EventLoop& loop_;
  std::size_t pending_count_ = 0;
  MonotonicTime stopped_at_;
  Duration stopped_duration_{};
};

}  // namespace shoal
