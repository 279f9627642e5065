// The source of time, randomness and scheduling for all protocol code, real or simulated.
// Thread safety: a loop and every object built on it belong to one thread.
// Lifetime: callbacks may outlive the object that scheduled them. Use Timer, TaskScope or Future, which
// cancel on destruction, instead of capturing `this` in a raw callback.
#pragma once

#include <absl/functional/any_invocable.h>
#include <spdlog/logger.h>

#include <cstdint>

#include "base/common/units.h"

namespace shoal {

using Callback = absl::AnyInvocable<void()>;
using TimerId = std::uint64_t;  // 0 is never a valid id.

class EventLoop {
 public:
  virtual ~EventLoop() = default;

  [[nodiscard]] virtual MonotonicTime now() const = 0;
  // Nanoseconds since the Unix epoch. May jump; never decides safety.
  [[nodiscard]] virtual std::uint64_t get_wall_time_ns() const = 0;
  virtual std::uint64_t generate_random() = 0;
  virtual spdlog::logger& get_logger() = 0;

  // Runs `callback` later, in posting order.
  virtual void post(Callback callback) = 0;
  // Runs `callback` once the posted callbacks and the input that is already available have been handled,
  // before the loop blocks. Output is batched with it.
  virtual void defer(Callback callback) = 0;

  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // Has no effect if the timer has fired or was cancelled.
  virtual void cancel_timer(TimerId timer_id) = 0;
};

// A one-shot timer that is cancelled by its destructor and by restarting it.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void start(Duration delay, Callback callback) {
    cancel();
    timer_id_ = loop_.start_timer(delay, std::move(callback));
  }
  void cancel() {
    if (timer_id_ != 0) loop_.cancel_timer(std::exchange(timer_id_, 0));
  }

 private:
  EventLoop& loop_;
  TimerId timer_id_ = 0;
};

// Returns a uniformly distributed duration in [0, limit].
inline Duration generate_jitter(EventLoop& loop, Duration limit) {
  return Duration(loop.generate_random() % (static_cast<std::uint64_t>(limit.count()) + 1));
}

}  // namespace shoal
