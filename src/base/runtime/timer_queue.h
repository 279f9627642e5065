// Pending timers, ordered by deadline and then by creation. Performs no I/O and reads no clock.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "base/runtime/event_loop.h"

namespace shoal {

class TimerQueue {
 public:
  TimerId add_timer(MonotonicTime deadline, Callback callback) {
    const TimerId timer_id = ++last_timer_id_;
    callbacks_.emplace(std::pair(deadline, timer_id), std::move(callback));
    deadlines_.emplace(timer_id, deadline);
    return timer_id;
  }

  // Returns an empty callback if `timer_id` is not pending.
  Callback remove_timer(TimerId timer_id) {
    const auto deadline = deadlines_.extract(timer_id);
    if (!deadline) return nullptr;
    return std::move(callbacks_.extract(std::pair(deadline.mapped(), timer_id)).mapped());
  }

  // Requires !empty().
  Callback remove_earliest_timer() { return remove_timer(callbacks_.begin()->first.second); }

  [[nodiscard]] MonotonicTime get_earliest_deadline() const {
    return empty() ? MonotonicTime::max() : callbacks_.begin()->first.first;
  }
  [[nodiscard]] bool empty() const { return callbacks_.empty(); }

 private:
  absl::btree_map<std::pair<MonotonicTime, TimerId>, Callback> callbacks_;
  absl::flat_hash_map<TimerId, MonotonicTime> deadlines_;
  TimerId last_timer_id_ = 0;
};

// Returns `time` + `delay`, saturated, so that Duration::max() means never.
inline MonotonicTime compute_deadline(MonotonicTime time, Duration delay) {
  return time + std::clamp(delay, Duration::zero(), MonotonicTime::max() - time);
}

}  // namespace shoal
