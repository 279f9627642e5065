#include "fuse/shared_timeouts.h"

namespace shoal {

void invalidate_listed_nodes(const SharedTimeouts& shared, const InvalidateFunction& invalidate) {
  for (std::size_t index = 0; index < shared.slot_count; ++index) {
    if (const std::uint64_t node_id = shared.node_ids[index]; node_id != 0) invalidate(node_id);
  }
}

Task<> watch_check_times(EventLoop& loop, SharedTimeouts& shared, Notifier& woken,
                         InvalidateFunction invalidate) {
  MonotonicTime missed_time;
  while (true) {
    shared.awaited_check_time = MonotonicTime::max();
    const MonotonicTime check_time = shared.check_time;
    if (check_time == missed_time || check_time == MonotonicTime::max()) {
      co_await woken.wait();
    } else if (const Duration delay = check_time + SharedTimeouts::kGracePeriod - loop.now(); delay > 0s) {
      shared.awaited_check_time = check_time;
      co_await woken.wait_for(delay);
    } else {
      invalidate_listed_nodes(shared, invalidate);
      missed_time = check_time;
    }
  }
}

TimeoutPublisher::Registration TimeoutPublisher::add_node(std::uint64_t node_id) {
  if (free_slots_.empty()) {
    if (shared_.slot_count == shared_.node_ids.size()) return nullptr;
    free_slots_.push_back(&shared_.node_ids[shared_.slot_count++]);
  }
  std::atomic<std::uint64_t>* slot = free_slots_.back();
  free_slots_.pop_back();
  *slot = node_id;
  return {slot, [this](std::atomic<std::uint64_t>* unused_slot) {
            *unused_slot = 0;
            free_slots_.push_back(unused_slot);
          }};
}

void TimeoutPublisher::set_check_time(MonotonicTime check_time) {
  if (shared_.check_time.exchange(check_time) != check_time && check_time < shared_.awaited_check_time.load())
    wake_watchdog_();
}

}  // namespace shoal
