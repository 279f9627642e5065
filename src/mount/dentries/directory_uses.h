// The directories whose place in the kernel's tree matters to a process: working directories, mount points,
// and their ancestors. The kernel reports neither chdir nor mount, so they are read from /proc. Processes
// that are outside the mount's pid namespace or hidden by hidepid are not seen. Of those that the mount may
// not inspect, only the mount points are.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <filesystem>
#include <iosfwd>
#include <vector>

#include "base/runtime/async.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/procfs/process_scan.h"

namespace shoal {

struct DirectoryUses {
  absl::flat_hash_set<NodeId> used_nodes;
  absl::flat_hash_set<NodeId> nodes_with_mounts;  // Those of them with a mount point at or below them.
  // The first name without a directory node on each mount point's path, such as the source of a running move.
  std::vector<NodeLocation> unresolved_mount_locations;
  // Paths in /proc to the bind mounts whose roots are not known to be directories.
  std::vector<std::filesystem::path> bind_mount_paths;
};

class DirectoryUseScanner {
 public:
  DirectoryUseScanner(EventLoop& loop, KernelCaller& kernel, const NodeTable& nodes)
      : loop_(loop), kernel_(kernel), nodes_(nodes), finished_(loop) {}

  // Returns the result of a scan that starts after this call. Concurrent calls share scans.
  Task<DirectoryUses> scan_uses();
  // Also reads the working directory of each thread, which later scans reuse.
  Task<DirectoryUses> scan_threads();
  // Also finds the mount namespaces that only a descriptor holds.
  Task<DirectoryUses> scan_descriptors();
  // Its nodes may have been forgotten since.
  [[nodiscard]] const DirectoryUses& get_last_uses() const { return uses_; }

 private:
  Task<> run_scan();
  // Returns the last known directory node on a path from the root, and the next name, which is empty at the
  // path's end.
  [[nodiscard]] NodeLocation find_last_directory(const std::filesystem::path& relative_path) const;
  void add_with_ancestors(NodeId node_id, absl::flat_hash_set<NodeId>& node_ids) const;

  EventLoop& loop_;
  KernelCaller& kernel_;
  const NodeTable& nodes_;
  std::uint64_t started_count_ = 0;
  std::uint64_t finished_count_ = 0;
  DirectoryUses uses_;
  ScanScope next_scope_;
  std::vector<InodeId> thread_directories_;
  absl::flat_hash_map<NodeId, MonotonicTime> mount_times_;  // When each node was last seen above a mount.
  Notifier finished_;
  TaskScope tasks_;
};

}  // namespace shoal
