// Times the waits for an own thread (kernel_caller.h). Their timeouts only break deadlocks on the kernel's
// locks, so the clock stands still while the mount is answering such a thread, which can take as long as a
// failover.
#pragma once

#include <algorithm>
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

  // Returns once `is_done` is true after a notification, or after `timeout` on this clock. It omits the time
  // in which the mount is paused, and in which `is_runnable` is true of the own thread.
  Task<> wait_for(Notifier& notifier, Duration timeout, std::function<bool()> is_done,
                  std::function<bool()> is_runnable = nullptr) {
    const Duration step = std::max<Duration>(timeout / kStepCount, 1ms);
    // An own request can itself be part of the deadlock.
    for (Duration blocked{}, total{}; !is_done() && blocked < timeout && total < kMaxSlowdown * timeout;) {
      const MonotonicTime start_time = get_time();
      const MonotonicTime real_start_time = loop_.now();
      co_await notifier.wait_for(step);
      total += std::min(loop_.now() - real_start_time, step);
      if (!is_runnable || !is_runnable()) blocked += std::min(get_time() - start_time, step);
    }
  }

 private:
  static constexpr int kMaxSlowdown = 100;
  static constexpr int kStepCount = 25;

  [[nodiscard]] MonotonicTime get_time() const {
    return (pending_count_ == 0 ? loop_.now() : stopped_at_) - stopped_duration_;
  }

  EventLoop& loop_;
  std::size_t pending_count_ = 0;
  MonotonicTime stopped_at_;
  Duration stopped_duration_{};
};

}  // namespace shoal
