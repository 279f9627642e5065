// The kernel looks up the names of a create or rename only once it holds the directory's lock. While threads
// wait for that lock, this reads the names from their system calls and leases them, so that their lookups
// need no request under the lock. A wrong guess costs one request, and changes no answer.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/common/generation_cache.h"
#include "client/client.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"

namespace shoal {

class NamePrefetcher {
 public:
  NamePrefetcher(Client& client, KernelCaller& kernel, NodeTable& nodes)
      : client_(client), kernel_(kernel), nodes_(nodes) {}

  // For the GETATTR of a wide directory, which is a thread's last request before it waits for the lock.
  void record_permission_check(NodeId directory, pid_t thread_id);
  // Call it when `holder_id` begins a change, and so holds the lock for the duration of a commit.
  void start_prefetch(NodeId directory, pid_t holder_id);

 private:
  using ThreadIds = absl::flat_hash_set<pid_t>;

  static constexpr std::size_t kDirectoryCapacity = 256;
  static constexpr std::size_t kMaxThreadCount = 64;

  Task<> prefetch_names(NodeId directory, ThreadIds thread_ids);

  Client& client_;
  KernelCaller& kernel_;
  NodeTable& nodes_;
  // The threads that have checked each directory since its last change.
  GenerationCache<NodeId, ThreadIds> candidates_{kDirectoryCapacity};
  TaskScope tasks_;
};

}  // namespace shoal
