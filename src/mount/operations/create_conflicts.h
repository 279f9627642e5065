// Creates that found the name taken by another mount after the kernel's lookup. The kernel checks no
// permission of a file that it takes as new, so the mount never opens the other mount's file in its place.
//
// On ESTALE the kernel resolves the path again, but only once, and the second ESTALE fails the call. That
// takes a removal of the name between the first ESTALE and the kernel's next lookup. So a create first waits
// for a name that is about to be removed, and then takes it (journal/directory-lock.md).
#pragma once

#include <sys/types.h>

#include <functional>

#include "base/common/generation_cache.h"
#include "base/common/result.h"
#include "base/runtime/async.h"
#include "mount/dentries/node_table.h"

namespace shoal {

class CreateConflicts {
 public:
  // The kernel may hold the directory's lock during the wait.
  static constexpr Duration kFirstAttemptTimeout = 20ms;
  static constexpr Duration kLastAttemptTimeout = 5s;
  static constexpr int kMaxLookupsPerRetry = 4;

  using ExistenceCheck = std::function<Task<Status>()>;

  explicit CreateConflicts(EventLoop& loop) : loop_(loop) {}

  // Succeeds once `check_existence` fails with kNotFound. After the timeout it fails with kStaleHandle.
  Task<Status> wait_for_removal(pid_t thread_id, NodeLocation location, ExistenceCheck check_existence);
  // The thread has created or opened a file, so its next create belongs to another system call.
  void record_success(pid_t thread_id) { retries_.erase(thread_id); }
  // A retry can find the name and then miss it. One that fails with EEXIST has no last request, so only more
  // lookups than a retry sends show that it has ended.
  void record_found_name(pid_t thread_id, const NodeLocation& location);

 private:
  static constexpr std::size_t kCapacity = 1024;

  struct Retry {
    NodeLocation location;
    int found_count = 0;
  };

  // Returns null unless the thread may be in the retry of a create of `location`.
  [[nodiscard]] Retry* find_retry(pid_t thread_id, const NodeLocation& location);

  EventLoop& loop_;
  GenerationCache<pid_t, Retry> retries_{kCapacity};  // By thread id.
};

}  // namespace shoal
