#include "server/lock_queues.h"

#include <ranges>

namespace shoal {

bool LockQueues::Waiter::is_waiting_for(std::uint64_t other_session_id,
                                        const pb::FileLock& other_lock) const {
  return session_id == other_session_id && lock.owner_id() == other_lock.owner_id() &&
         are_overlapping(lock, other_lock);
}

std::uint32_t LockQueues::renew_waiter(const pb::FindLockConflict& poll, MonotonicTime now,
                                       std::optional<Promise<bool>> wakeup) {
  std::vector<Waiter>& queue = queues_[poll.inode_id()];
  std::erase_if(queue, [now](const Waiter& waiter) { return now - waiter.polled_at >= kWaiterTimeout; });
  std::uint32_t earlier_count = 0;
  for (Waiter& waiter : queue) {
    if (waiter.is_waiting_for(poll.session_id(), poll.lock())) {
      waiter.lock = poll.lock();
      waiter.polled_at = now;
      waiter.wakeup = std::move(wakeup);
      return earlier_count;
    }
    if (are_conflicting(waiter.lock, poll.lock())) ++earlier_count;
  }
  if (queue.size() < kMaxWaiterCount)
    queue.push_back({poll.session_id(), poll.lock(), now, std::move(wakeup)});
  return earlier_count;
}

void LockQueues::remove_waiter(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock) {
  std::vector<Waiter>* queue = queues_.find(inode_id);
  if (queue == nullptr) return;
  std::erase_if(*queue, [&](const Waiter& waiter) { return waiter.is_waiting_for(session_id, lock); });
  for (const Waiter& waiter : *queue | std::views::take(kPollingWaiterCount)) {
    if (waiter.wakeup) waiter.wakeup->set_value(true);
  }
  if (queue->empty()) queues_.erase(inode_id);
}

void LockQueues::record_grant(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock) {
  remove_waiter(inode_id, session_id, lock);
  release_deadlines_.erase({inode_id, lock.owner_id()});
}

void LockQueues::announce_release(InodeId inode_id, const pb::FileLock& lock, MonotonicTime now) {
  release_deadlines_[{inode_id, lock.owner_id()}] = now + kReleaseTimeout;
}

MonotonicTime LockQueues::get_release_deadline(InodeId inode_id, const pb::FileLock& lock) {
  const MonotonicTime* deadline = release_deadlines_.find({inode_id, lock.owner_id()});
  return deadline != nullptr ? *deadline : MonotonicTime();
}

}  // namespace shoal
