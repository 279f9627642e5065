// The LOOKUP requests that directly precede each thread's next request. The kernel splits one system call
// into lookups and a final request, and the history lets the mount treat them as one operation.
// Memory is bounded: the history of a thread is dropped after kGenerationSize other threads have left one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include "client/types.h"
#include "common/units.h"
#include "fuse/node_table.h"

namespace shoal {

struct LookupRecord {
  NodeLocation location;
  NodeId node_id = 0;     // 0 if the lookup failed.
  Attributes attributes;  // Of a directory, only the id, mode, uid and gid may have been current.
  MonotonicTime finished_at;
};

struct ThreadLookups {
  LookupRecord latest;
  LookupRecord previous;  // The last lookup of another location than that of `latest`.
};

class LookupHistory {
 public:
  static constexpr std::size_t kGenerationSize = 16384;

  // Removes and returns the history of `thread_id`, which is empty if there is none.
  ThreadLookups take_lookups(pid_t thread_id);
  // Ignores thread id 0, which the kernel reports for every thread outside the mount's pid namespace.
  void store_lookups(pid_t thread_id, ThreadLookups lookups);

 private:
  absl::flat_hash_map<pid_t, ThreadLookups> current_generation_;
  absl::flat_hash_map<pid_t, ThreadLookups> old_generation_;
};

}  // namespace shoal
