#include "server/admission/space_wait_queue.h"

namespace shoal {

SpaceWaitQueue::Waiter SpaceWaitQueue::renew_waiter(WaiterId id, std::int64_t byte_count, MonotonicTime now,
                                                    Timestamp clock, std::uint64_t commit_index) {
  update_waiters(now);
  const auto [position, is_new] = positions_.try_emplace(id);
  if (is_new) {
    position->second =
        waiters_.insert(waiters_.end(), {id, byte_count, total_bytes_, clock, commit_index, now, now});
    total_bytes_ += byte_count;
  }
  position->second->renewal_time = now;
  return *position->second;
}

void SpaceWaitQueue::remove_waiter(WaiterId id) {
  const auto position = positions_.extract(id);
  if (!position) return;
  total_bytes_ -= position.mapped()->byte_count;
  waiters_.erase(position.mapped());
}

std::int64_t SpaceWaitQueue::get_total_bytes(MonotonicTime now) {
  update_waiters(now);
  return total_bytes_;
}

void SpaceWaitQueue::update_waiters(MonotonicTime now) {
  if (now - update_time_ < kUpdatePeriod) return;
  update_time_ = now;
  std::int64_t earlier_bytes = 0;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    Waiter& waiter = *next++;
    if (now - waiter.renewal_time > kRenewalTimeout) {
      remove_waiter(waiter.id);
    } else {
      waiter.earlier_bytes = earlier_bytes;
      earlier_bytes += waiter.byte_count;
    }
  }
}

}  // namespace shoal
