// Reports a mount's reads to the client, which advances expired access times (journal/access-time.md).
//
// The kernel sends no request for a read from its page cache, a load from a mapping or the execution of a
// cached program. So a handle that is open for reading counts as a reader once the kernel may have pages of
// its file, and every hour. Any other open must not count: rsync and tar open the files whose times they
// preserve.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/runtime/async.h"
#include "client/client.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/procfs/mount_point.h"

namespace shoal {

struct AccessTimeOptions {
  bool is_enabled = true;  // Until a remount.
  bool includes_directories = true;
};

class AccessRecorder {
 public:
  AccessRecorder(EventLoop& loop, Client& client, KernelCaller& kernel, NodeTable& nodes,
                 AccessTimeOptions options);

  // `flags` are those of open(2).
  void record_read(NodeId node_id, int flags);
  void record_listing(std::uint64_t directory_handle_id);
  void record_symlink_read(NodeId node_id);
  // `may_read_from_cache` is false if the handle's first read sends a READ.
  void add_handle(std::uint64_t handle_id, NodeId node_id, int flags, bool may_read_from_cache);
  void remove_handle(std::uint64_t handle_id);
  void add_directory_handle(std::uint64_t handle_id, NodeId node_id, int flags);
  void remove_directory_handle(std::uint64_t handle_id) { open_directories_.erase(handle_id); }
  void forget_node(NodeId node_id) { cached_symlinks_.erase(node_id); }

 private:
  // True if the file system has a mount point with neither ro nor noatime. After the last one is detached,
  // the result no longer changes.
  bool is_enabled();
  Task<> record_cached_reads();

  EventLoop& loop_;
  Client& client_;
  KernelCaller& kernel_;
  NodeTable& nodes_;
  AccessTimeOptions options_;
  MountTableMonitor mount_table_;
  absl::flat_hash_map<std::uint64_t, NodeId> open_nodes_;        // By handle id.
  absl::flat_hash_map<std::uint64_t, NodeId> open_directories_;  // By handle id.
  absl::flat_hash_map<NodeId, std::size_t> reader_counts_;       // Of the handles in open_nodes_.
  absl::flat_hash_set<NodeId> cached_symlinks_;
  TaskScope tasks_;
};

}  // namespace shoal
