// The callers that wait for a file lock, in the order of their arrival (journal/contention.md). The leader
// holds each one's request, and answers it when the caller should try to take the lock.
// The queues only delay requests and never decide a grant, so they live in the leader's memory alone.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/runtime/async.h"
#include "protocol/file_lock_rules.h"
#include "rpc/transport.h"
#include "state/namespace/file_locks.h"

namespace shoal {

class LockQueues {
 public:
  // Below the timeout of a client's first attempt.
  static constexpr Duration kMaxHoldDuration = 2s;
  // A waiter that neither repeats its request nor takes the lock this long after an answer is absent, and
  // delays nobody. It covers a slow link, and bounds the delay by a waiter that is paused or cut off.
  static constexpr Duration kConnectedWaiterTimeout = kFileLockTimeout / 3;
  // The same once its connection has closed, which suggests that its process has ended.
  static constexpr Duration kWaiterTimeout = 5 * kMaxLockPollInterval;
  // An absent waiter that returns within this time has its position again, behind those that have their turn.
  static constexpr Duration kAbsentWaiterTimeout = 5min;
  // An earlier waiter may wait for a holder that waits for a later one, so yielding to it must end.
  static constexpr Duration kYieldTimeout = 1s;
  // Of the checks for these timeouts, for expired locks and for slots that have moved.
  static constexpr Duration kCheckPeriod = 100ms;
  // Of one file. Further waiters come after these, in no order.
  static constexpr std::size_t kMaxWaiterCount = 16384;

  LockQueues(EventLoop& loop, std::function<LocksBySession(InodeId)> list_locks,
             std::function<bool(ConnectionId)> is_connected)
      : loop_(loop), list_locks_(std::move(list_locks)), is_connected_(std::move(is_connected)) {}

  // Appends the sender if it is new. The result is true once neither a held lock nor an earlier waiter
  // conflicts, and false if the sender should repeat its request.
  Future<bool> wait_for_turn(const pb::FindLockConflict& query, ConnectionId connection_id);
  void remove_waiter(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock);
  // Call after a change of the file's locks or a removal of one of its waiters.
  void wake_waiters(InodeId inode_id);

 private:
  struct Waiter {
    std::uint64_t session_id = 0;
    ConnectionId connection_id = 0;
    pb::FileLock lock;
    bool bypasses_queue = false;
    bool is_absent = false;
    bool has_turn = false;                  // According to the last reply.
    bool is_blocked = false;                // By a held lock, when it was last checked.
    std::optional<Promise<bool>> reply;     // Present while its request is held.
    MonotonicTime last_message_time;        // Of the held request, or else of the last reply.
    MonotonicTime yield_start_time;         // When it was last behind a held lock, or advanced.
    std::uint64_t blocking_session_id = 0;  // Is checked first, since there can be many holders.

    [[nodiscard]] bool is_waiting_for(std::uint64_t other_session_id, const pb::FileLock& other_lock) const;
    // Returns true if a lock of another owner conflicts.
    bool find_blocking_session(const LocksBySession& held_locks);
    void send_reply(bool may_try_lock, MonotonicTime now);
  };
  using Queue = std::vector<Waiter>;

  // Answers the held request of `waiter` if that is due. No waiter before `first` may conflict with it.
  static void check_waiter(Queue::iterator first, Queue::iterator waiter, const LocksBySession& held_locks,
                           MonotonicTime now);
  // Returns the new position of `waiter`, which is no longer absent.
  static Queue::iterator restore_waiter(Queue& queue, Queue::iterator waiter, MonotonicTime now);
  [[nodiscard]] bool has_timed_out(const Waiter& waiter, MonotonicTime now) const;
  Task<> check_queues();

  EventLoop& loop_;
  std::function<LocksBySession(InodeId)> list_locks_;
  std::map<InodeId, Queue> queues_;
  std::function<bool(ConnectionId)> is_connected_;
  TaskScope tasks_;  // Holds check_queues while a queue exists.
};

}  // namespace shoal
