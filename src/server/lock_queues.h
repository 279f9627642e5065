// The order in which the callers that poll for a file lock began to wait (journal/mount.md).
// It also has the releases that clients have announced. Both only delay requests and never decide a grant, so
// they live in the leader's memory alone.
#pragma once

#include <optional>
#include <vector>

#include "common/generation_cache.h"
#include "layout/file_lock_rules.h"
#include "runtime/future.h"

namespace shoal {

class LockQueues {
 public:
  // A waiter that has not polled for this long loses its position.
  static constexpr Duration kWaiterTimeout = 5 * kMaxLockPollInterval;
  // Of one file. Further waiters come after these, in no order.
  static constexpr std::size_t kMaxWaiterCount = 1024;
  // The polls of the waiters behind this many are held, or they would occupy the leader and delay the holder.
  static constexpr std::size_t kPollingWaiterCount = 4;
  static constexpr Duration kReleaseTimeout = 250ms;

  // Appends the sender if it is new. Returns the number of earlier waiters whose locks conflict with its own.
  // `wakeup` is set when a removal makes it one of the first kPollingWaiterCount waiters.
  std::uint32_t renew_waiter(const pb::FindLockConflict& poll, MonotonicTime now,
                             std::optional<Promise<bool>> wakeup = {});
  void remove_waiter(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock);
  void record_grant(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock);

  void announce_release(InodeId inode_id, const pb::FileLock& lock, MonotonicTime now);
  // Returns the time until which the release of `lock` is expected, which is in the past if it is not.
  MonotonicTime get_release_deadline(InodeId inode_id, const pb::FileLock& lock);

 private:
  static constexpr std::size_t kMinFileCount = 4096;

  struct Waiter {
    std::uint64_t session_id = 0;
    pb::FileLock lock;
    MonotonicTime polled_at;
    std::optional<Promise<bool>> wakeup;

    [[nodiscard]] bool is_waiting_for(std::uint64_t other_session_id, const pb::FileLock& other_lock) const;
  };

  GenerationCache<InodeId, std::vector<Waiter>> queues_{kMinFileCount};
  GenerationCache<std::pair<InodeId, std::uint64_t /*owner_id*/>, MonotonicTime> release_deadlines_{
      kMinFileCount};
};

}  // namespace shoal
