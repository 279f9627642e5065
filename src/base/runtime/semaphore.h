// Limits the concurrent work of coroutines on one event loop. Waiters are served in order.
// The Semaphore outlives its permits.
#pragma once

#include <deque>
#include <memory>

#include "base/runtime/async.h"

namespace shoal {

class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->release_units(unit_count); }
    std::uint64_t unit_count;
  };
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  Semaphore(EventLoop& loop, std::uint64_t capacity) : loop_(loop), free_count_(capacity) {}

  // Returns null instead of waiting.
  Permit try_acquire_permit(std::uint64_t unit_count = 1) {
    if (!waiters_.empty() || unit_count > free_count_) return {nullptr, Releaser{0}};
    free_count_ -= unit_count;
    return {this, Releaser{unit_count}};
  }

  // Requires that `unit_count` is at most the capacity.
  Task<Permit> acquire_permit(std::uint64_t unit_count = 1) {
    if (Permit permit = try_acquire_permit(unit_count)) co_return std::move(permit);
    co_return co_await waiters_.emplace_back(unit_count, Promise<Permit>(loop_)).second.get_future();
  }

 private:
  void release_units(std::uint64_t unit_count) {
    free_count_ += unit_count;
    while (!waiters_.empty() && waiters_.front().first <= free_count_) {
      // The permit of a cancelled wait is released with its promise.
      const auto [waiter_unit_count, promise] = std::move(waiters_.front());
      waiters_.pop_front();
      free_count_ -= waiter_unit_count;
      promise.set_value(Permit(this, Releaser{waiter_unit_count}));
    }
  }

  EventLoop& loop_;
  std::uint64_t free_count_;
  std::deque<std::pair<std::uint64_t /*unit_count*/, Promise<Permit>>> waiters_;
};

}  // namespace shoal
