// The order in which the callers that poll for a file lock began to wait (journal/mount.md).
// It is advice to clients and never decides a grant, so it lives in the leader's memory alone.
#pragma once

#include <vector>

#include "common/generation_cache.h"
#include "layout/file_lock_rules.h"

namespace shoal {

class LockQueues {
 public:
  // A waiter that has not polled for this long loses its position.
  static constexpr Duration kWaiterTimeout = 5 * kMaxLockPollInterval;
  // Of one file. Further waiters come after these, in no order.
  static constexpr std::size_t kMaxWaiterCount = 1024;

  // Appends the sender if it is new. Returns the number of earlier waiters whose locks conflict with its own.
  std::uint32_t renew_waiter(const pb::FindLockConflict& poll, MonotonicTime now);
  void remove_waiter(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock);

 private:
  static constexpr std::size_t kMinFileCount = 4096;

  struct Waiter {
    std::uint64_t session_id = 0;
    pb::FileLock lock;
    MonotonicTime polled_at;

    [[nodiscard]] bool is_waiting_for(std::uint64_t other_session_id, const pb::FileLock& other_lock) const;
  };

  GenerationCache<InodeId, std::vector<Waiter>> queues_{kMinFileCount};
};

}  // namespace shoal
