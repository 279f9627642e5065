#include "server/locks/lock_queues.h"

#include <algorithm>

namespace shoal {
namespace {

// The waiters behind a removed one advance, so their yield timeout starts again.
void remove_waiters(auto& queue, MonotonicTime now, const auto& is_removed) {
  const auto first = std::ranges::find_if(queue, is_removed);
  for (auto waiter = first; waiter != queue.end(); ++waiter) {
    waiter->yield_start_time = now;
    if (waiter->reply && is_removed(*waiter)) waiter->reply->set_value(false);
  }
  queue.erase(std::remove_if(first, queue.end(), is_removed), queue.end());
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
    if (queue.size() == kMaxWaiterCount) {
      reply.set_value(false);
      return reply.get_future();
    }
    waiter = queue.insert(waiter, Waiter{.session_id = query.session_id(), .yield_start_time = now});
  }
  waiter->send_reply(false, now);
  waiter->lock = query.lock();
  waiter->bypasses_queue = query.bypasses_queue();
  waiter->reply = reply;
  waiter->connection_id = connection_id;
  check_waiter(queue.begin(), waiter, list_locks_(query.inode_id()), now);
  return reply.get_future();
}

void LockQueues::check_waiter(Queue::iterator first, Queue::iterator waiter, const LocksBySession& held_locks,
                              MonotonicTime now) {
  waiter->is_blocked = waiter->find_blocking_session(held_locks);
  if (waiter->is_blocked) waiter->yield_start_time = now;
  if (!waiter->reply) return;
  const bool yields_to_blocked = now - waiter->yield_start_time < kYieldTimeout;
  const auto has_priority = [&](const Waiter& earlier) {
    return (yields_to_blocked || !earlier.is_blocked) && are_conflicting(earlier.lock, waiter->lock);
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
  remove_waiters(queue, now, [&](const Waiter& waiter) { return has_timed_out(waiter, now); });
  if (queue.empty()) return;
  const LocksBySession held_locks = list_locks_(inode_id);
  const auto first_exclusive = std::ranges::find_if(queue, &pb::FileLock::is_exclusive, &Waiter::lock);
  for (auto waiter = queue.begin(); waiter != queue.end(); ++waiter) {
    check_waiter(waiter->lock.is_exclusive() ? queue.begin() : std::min(first_exclusive, waiter), waiter,
                 held_locks, now);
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
    remove_waiters(queue->second, loop_.now(),
                   [&](const Waiter& waiter) { return waiter.is_waiting_for(session_id, lock); });
  }
}

}  // namespace shoal
