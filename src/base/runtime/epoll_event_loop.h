// The real event loop. One iteration waits for input, then runs descriptor callbacks, expired timers,
// posted callbacks and deferred callbacks, in that order. Every phase is bounded, so none starves another.
// Lifetime: destroy the loop after every object that was built on it.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "base/runtime/event_loop.h"
#include "base/runtime/spinner.h"
#include "base/runtime/task.h"
#include "base/runtime/task_scope.h"

namespace shoal {

// Reports the readiness of a file descriptor until it is destroyed. A callback may destroy the watch.
// Callbacks may be spurious, so be prepared for EAGAIN.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;

  // Suspends or resumes the on_readable callback. It is initially enabled.
  virtual void set_read_enabled(bool enabled) = 0;
  // Runs `callback` once, when the descriptor is writable or has failed. Replaces a pending callback.
  virtual void wait_writable(Callback callback) = 0;
};

class EpollEventLoop final : public EventLoop {
 public:
  // Logs to spdlog's default logger if `logger` is null. Throws std::system_error without free descriptors.
  explicit EpollEventLoop(std::shared_ptr<spdlog::logger> logger = nullptr);
  ~EpollEventLoop() override;

  // Returns after stop(). May be called again. The calling thread is the loop's thread.
  void run();
  // Thread-safe. Makes run() return within one iteration; if it is not running, the next run().
  void stop();
  // Thread-safe, and allocates no memory. As stop(), but the loop cannot run again.
  void interrupt();
  // Thread-safe. `callback` runs and is destroyed on the loop's thread.
  void post_from_other_thread(Callback callback);

  // Runs the loop until `task` has finished, even if stop() is called.
  template <typename T>
  T run_until_complete(Task<T> task);

  // Runs `on_readable` once per iteration while `descriptor` is readable or has failed (level-triggered).
  // Sets O_NONBLOCK. The caller closes `descriptor`, after destroying the watch.
  [[nodiscard]] std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, Callback on_readable);

  // Runs `callback` on the loop for each SIGTERM and SIGINT, in place of the default action.
  void set_termination_handler(Callback callback);

  void set_spin_options(SpinOptions options);
  // Call with 1 when a disk write starts and with -1 when it ends. The loop spins longer in between.
  void add_expected_completions(int count);
  // The total time in which the loop had nothing to do.
  [[nodiscard]] Duration get_wait_time() const;

  [[nodiscard]] MonotonicTime now() const override;
  [[nodiscard]] std::uint64_t get_wall_time_ns() const override;
  std::uint64_t generate_random() override;
  spdlog::logger& get_logger() override;
  void post(Callback callback) override;
  void defer(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer_id) override;

 private:
  class Implementation;

  void run_until(const bool& is_finished);

  std::unique_ptr<Implementation> implementation_;
};

template <typename T>
T EpollEventLoop::run_until_complete(Task<T> task) {
  bool is_finished = false;
  std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> value;
  const auto await_task = [&]() -> Task<> {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      value.emplace(co_await task);
    }
    is_finished = true;
  };
  TaskScope scope;
  scope.spawn(await_task());
  run_until(is_finished);
  if constexpr (!std::is_void_v<T>) return *std::move(value);
}

}  // namespace shoal
