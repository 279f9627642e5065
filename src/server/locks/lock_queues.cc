#include "server/locks/lock_queues.h"

#include <algorithm>

namespace shoal {
namespace {

// Makes the waiters that satisfy `is_leaving` absent. Those behind one advance, so their yield timeout starts
// again.
void mark_absent(auto& queue, MonotonicTime now, const auto& is_leaving) {
  bool has_advanced = false;
  for (auto& waiter : queue) {
    if (!waiter.is_absent && is_leaving(waiter)) waiter.is_absent = has_advanced = true;
    if (waiter.is_absent && waiter.reply) waiter.send_reply(false, now);
    if (has_advanced) waiter.yield_start_time = now;
  }
}

}  // namespace

bool LockQueues::Waiter::is_waiting_for(std::uint64_t other_session_id,
                                        const pb::FileLock& other_lock) const {
  return session_id == other_session_id && lock.owner_id() == other_lock.owner_id() &&
         are_overlapping(lock, other_lock);
}

bool LockQueues::Waiter::find_blocking_session(const LocksBySession& held_locks) {
  const auto is_blocking = [this](const auto& holder) {
    return std::ranges::any_of(holder.second.locks(), [&](const pb::FileLock& held) {
      return are_conflicting(lock, held) && !is_waiting_for(holder.first, held);
    });
  };
  auto holder = held_locks.find(blocking_session_id);
  if (holder == held_locks.end() || !is_blocking(*holder))
    holder = std::ranges::find_if(held_locks, is_blocking);
  if (holder == held_locks.end()) return false;
  blocking_session_id = holder->first;
  return true;
}

void LockQueues::Waiter::send_reply(bool may_try_lock, MonotonicTime now) {
  if (reply) reply->set_value(may_try_lock);
  reply.reset();
  has_turn = may_try_lock;
  last_message_time = now;
}

Future<bool> LockQueues::wait_for_turn(const pb::FindLockConflict& query, ConnectionId connection_id) {
  const MonotonicTime now = loop_.now();
  const Promise<bool> reply(loop_);
  Queue& queue = queues_[query.inode_id()];
  if (tasks_.empty()) tasks_.spawn(check_queues());
  auto waiter = std::ranges::find_if(
      queue, [&](const Waiter& other) { return other.is_waiting_for(query.session_id(), query.lock()); });
  if (waiter == queue.end()) {
    if (queue.size() == kMaxWaiterCount && std::erase_if(queue, std::mem_fn(&Waiter::is_absent)) == 0) {
      reply.set_value(false);
      return reply.get_future();
    }
    waiter = queue.insert(queue.end(), Waiter{.session_id = query.session_id(), .yield_start_time = now});
  }
  if (waiter->is_absent) waiter = restore_waiter(queue, waiter, now);
  waiter->send_reply(false, now);
  waiter->lock = query.lock();
  waiter->bypasses_queue = query.bypasses_queue();
  waiter->reply = reply;
  waiter->connection_id = connection_id;
  check_waiter(queue.begin(), waiter, list_locks_(query.inode_id()), now);
  return reply.get_future();
}

LockQueues::Queue::iterator LockQueues::restore_waiter(Queue& queue, Queue::iterator waiter,
                                                       MonotonicTime now) {
  waiter->is_absent = false;
  waiter->yield_start_time = now;
  const auto end = std::find_if(queue.rbegin(), std::reverse_iterator(waiter + 1), [&](const Waiter& later) {
                     return later.has_turn && !later.is_absent && are_conflicting(later.lock, waiter->lock);
                   }).base();
  return std::rotate(waiter, waiter + 1, end);
}

void LockQueues::check_waiter(Queue::iterator first, Queue::iterator waiter, const LocksBySession& held_locks,
                              MonotonicTime now) {
  waiter->is_blocked = waiter->find_blocking_session(held_locks);
  if (waiter->is_blocked) waiter->yield_start_time = now;
  if (!waiter->reply) return;
  const bool yields_to_blocked = now - waiter->yield_start_time < kYieldTimeout;
  const auto has_priority = [&](const Waiter& earlier) {
    return !earlier.is_absent && (yields_to_blocked || !earlier.is_blocked) &&
           are_conflicting(earlier.lock, waiter->lock);
  };
  const bool has_turn =
      !waiter->is_blocked && (waiter->bypasses_queue || std::none_of(first, waiter, has_priority));
  if (has_turn || now - waiter->last_message_time >= kMaxHoldDuration) waiter->send_reply(has_turn, now);
}

bool LockQueues::has_timed_out(const Waiter& waiter, MonotonicTime now) const {
  const Duration silence = now - waiter.last_message_time;
  if (waiter.reply || silence < kWaiterTimeout) return false;
  return silence >= kConnectedWaiterTimeout || !is_connected_(waiter.connection_id);
}

void LockQueues::wake_waiters(InodeId inode_id) {
  const auto position = queues_.find(inode_id);
  if (position == queues_.end()) return;
  Queue& queue = position->second;
  const MonotonicTime now = loop_.now();
  mark_absent(queue, now, [&](const Waiter& waiter) { return has_timed_out(waiter, now); });
  std::erase_if(queue, [&](const Waiter& waiter) {
    return waiter.is_absent && now - waiter.last_message_time >= kAbsentWaiterTimeout;
  });
  if (std::ranges::all_of(queue, &Waiter::is_absent)) return;
  const LocksBySession held_locks = list_locks_(inode_id);
  const auto first = std::ranges::find(queue, false, &Waiter::is_absent);
  const auto first_exclusive = std::ranges::find_if(
      queue, [](const Waiter& waiter) { return !waiter.is_absent && waiter.lock.is_exclusive(); });
  for (auto waiter = first; waiter != queue.end(); ++waiter) {
    if (waiter->is_absent) continue;
    check_waiter(waiter->lock.is_exclusive() ? first : std::min(first_exclusive, waiter), waiter, held_locks,
                 now);
  }
}

Task<> LockQueues::check_queues() {
  while (!queues_.empty()) {
    co_await sleep_for(loop_, kCheckPeriod);
    for (const auto& [inode_id, queue] : queues_) wake_waiters(inode_id);
    std::erase_if(queues_, [](const auto& item) { return item.second.empty(); });
  }
}

void LockQueues::remove_waiter(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock) {
  if (const auto queue = queues_.find(inode_id); queue != queues_.end()) {
    const auto is_removed = [&](const Waiter& waiter) { return waiter.is_waiting_for(session_id, lock); };
    mark_absent(queue->second, loop_.now(), is_removed);
    std::erase_if(queue->second, is_removed);
  }
}

}  // namespace shoal
