// Coroutine synchronization on one event loop. Every wait is safe to cancel.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/runtime/event_loop.h"
#include "base/runtime/future.h"
#include "base/runtime/task.h"
#include "base/runtime/task_scope.h"

namespace shoal {

inline Task<> sleep_for(EventLoop& loop, Duration delay) {
  const Promise<bool> expired(loop);
  Timer timer(loop);
  timer.start(delay, [&expired] { expired.set_value(true); });
  co_await expired.get_future();
}

// Wakes all current waiters. Waiters check their condition again after waking.
class Notifier {
 public:
  explicit Notifier(EventLoop& loop) : loop_(loop) {}

  Future<bool> wait() { return add_waiter().get_future(); }

  // Returns false on timeout.
  Task<bool> wait_for(Duration timeout) {
    const Promise<bool> waiter = add_waiter();
    Timer timer(loop_);
    timer.start(timeout, [&waiter] { waiter.set_value(false); });
    co_return co_await waiter.get_future();
  }

  void notify_all() {
    for (const Promise<bool>& waiter : waiters_) waiter.set_value(true);
    waiters_.clear();
  }

 private:
  Promise<bool> add_waiter() {
    if (waiters_.size() == waiters_.capacity())
      std::erase_if(waiters_, std::mem_fn(&Promise<bool>::has_value));
    return waiters_.emplace_back(loop_);
  }

  EventLoop& loop_;
  std::vector<Promise<bool>> waiters_;
};

// Runs `tasks`, at most `max_concurrency` at a time, and returns their results in order.
template <typename T>
Task<std::vector<T>> await_all(EventLoop& loop, std::vector<Task<T>> tasks,
                               std::size_t max_concurrency = SIZE_MAX) {
  std::vector<std::optional<T>> values(tasks.size());
  std::size_t next_index = 0;
  std::size_t finished_count = 0;
  const Promise<bool> finished(loop);
  const auto run_worker = [&]() -> Task<> {
    while (next_index < tasks.size()) {
      const std::size_t index = next_index++;
      values[index].emplace(co_await tasks[index]);
      if (++finished_count == tasks.size()) finished.set_value(true);
    }
  };
  TaskScope workers;
  for (std::size_t index = 0; index < std::min(tasks.size(), max_concurrency); ++index) {
    workers.spawn(run_worker());
  }
  if (!tasks.empty()) co_await finished.get_future();
  std::vector<T> results;
  results.reserve(values.size());
  for (std::optional<T>& value : values) results.push_back(*std::move(value));
  co_return results;
}

// Exponential backoff with jitter.
class Backoff {
 public:
  Backoff(EventLoop& loop, Duration initial_delay, Duration max_delay)
      : loop_(loop), delay_(initial_delay), max_delay_(max_delay) {}

  Task<> wait() {
    const Duration delay = std::exchange(delay_, std::min(delay_ * 2, max_delay_));
    return sleep_for(loop_, delay / 2 + generate_jitter(loop_, delay / 2));
  }

 private:
  EventLoop& loop_;
  Duration delay_;
  Duration max_delay_;
};

}  // namespace shoal
