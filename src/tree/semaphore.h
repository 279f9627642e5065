// Limits the concurrent work of coroutines on one event loop. Waiters are served in order.
// The Semaphore outlives its permits, and a wait must not be cancelled.
#pragma once

#include <deque>
#include <memory>

#include "runtime/async.h"

namespace shoal::tree {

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
    co_await waiters_.emplace_back(unit_count, Promise<bool>(loop_)).second.get_future();
    co_return Permit(this, Releaser{unit_count});
  }

 private:
  void release_units(std::uint64_t unit_count) {
    free_count_ += unit_count;
    for (; !waiters_.empty() && waiters_.front().first <= free_count_; waiters_.pop_front()) {
      free_count_ -= waiters_.front().first;
      waiters_.front().second.set_value(true);
    }
  }

  EventLoop& loop_;
  std::uint64_t free_count_;
  std::deque<std::pair<std::uint64_t /*unit_count*/, Promise<bool>>> waiters_;
};

}  // namespace shoal::tree
