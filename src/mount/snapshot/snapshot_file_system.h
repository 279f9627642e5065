// The operations of a read-only mount of one snapshot. A node id is its inode's id.
//
// Nothing in a snapshot ever changes, so the kernel keeps names and pages without limit. It checks an inode's
// attributes before it uses either, and those expire with the SnapshotLease, so an eviction ends every call.
// A mapping causes no request, so the watchdog removes the pages of the open files when that lease expires.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/common/generation_cache.h"
#include "base/runtime/semaphore.h"
#include "client/snapshots/snapshot_reader.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/kernel/request.h"
#include "mount/mount_options.h"
#include "mount/snapshot/snapshot_lease.h"
#include "mount/watchdog/shared_requests.h"
#include "mount/watchdog/watchdog.h"
#include "posix/extended_attributes.h"

namespace shoal {

class SnapshotFileSystem {
 public:
  SnapshotFileSystem(Client& client, KernelCaller& kernel, Watchdog& watchdog, SnapshotReader reader,
                     SnapshotInode root, bool squashes_root, MountOptions mount_options);

  // The session's user data must be this object.
  static fuse_lowlevel_ops make_operation_table();
  // Call it before the first request, and after the start of the watchdog.
  void attach_session(fuse_session* session);
  // True if the session has a request although its device may not be readable.
  [[nodiscard]] bool has_forwarded_request() const { return request_reader_->has_forwarded_request(); }

 private:
  using NodeId = fuse_ino_t;

  struct Node {
    SnapshotInode inode;  // Without its extended attributes, which can take 128 KiB.
    bool has_extended_attributes = false;
    InodeId parent_id = 0;
    std::uint64_t lookup_count = 0;
  };
  using NodePointer = std::shared_ptr<Node>;

  struct OpenNode {
    std::uint64_t handle_count = 0;
    std::shared_ptr<WatchdogEntry> watchdog_entry;
  };

  struct DirectoryHandle {
    explicit DirectoryHandle(EventLoop& loop) : readers(loop, 1) {}

    Semaphore readers;
    std::unique_ptr<DirectoryStream> stream;
    std::deque<DirectoryEntry> entries;
    std::uint64_t first_offset = 0;  // Of `entries`.
    bool is_finished = false;
  };

  // Runs `operation` with the node, and replies with its error. The arguments must own their data.
  template <typename Operation, typename... Arguments>
  static void dispatch(fuse_req_t handle, Operation operation, NodeId node_id, Arguments... arguments);
  template <typename Operation, typename... Arguments>
  Task<> run_operation(fuse_req_t handle, Operation operation, NodePointer node, Arguments... arguments);

  NodePointer make_node(SnapshotInode inode, InodeId parent_id);
  // True if the kernel can grant a caller more than `inode` does, so each of its checks must send a GETATTR.
  [[nodiscard]] bool needs_call_checks(const Attributes& inode) const;
  [[nodiscard]] double get_attribute_timeout(const Attributes& inode) const;
  // Keeps the lease while files are open.
  Task<> watch_open_files();
  void extend_watchdog_entries();
  void add_file_handle(const Attributes& file);
  void release_file(NodeId node_id);
  void forget_node(NodeId node_id, std::uint64_t lookup_count);
  Task<Status> look_up_name(Request& request, const Node& parent, std::string name);
  Task<Status> get_attributes(Request& request, const Node& node);
  Task<Status> read_symlink(Request& request, const Node& node);
  Task<Result<posix::AttributeList>> fetch_extended_attributes(const Node& node);
  // Lists the names if `name` is absent.
  Task<Status> read_extended_attribute(Request& request, const Node& node, std::optional<std::string> name,
                                       std::size_t buffer_size);
  Task<Status> open_node(Request& request, const Node& node, int flags);
  Task<Status> read_file(Request& request, const Node& node, std::uint64_t offset, std::size_t length);
  Task<Result<std::shared_ptr<const IntervalSet>>> fetch_data_chunks(const Node& node);
  Task<Status> seek_file(Request& request, const Node& node, std::uint64_t offset, int whence);
  Task<Status> read_directory(Request& request, const Node& node, std::uint64_t handle_id,
                              std::uint64_t offset, std::size_t buffer_size);
  // Afterwards, `handle` has the entry at `offset`, unless that is beyond the end.
  Task<Status> fetch_entries(const Node& node, DirectoryHandle& handle, std::uint64_t offset);
  Task<Status> get_usage(Request& request, const Node& node);

  Client& client_;
  KernelCaller& kernel_;
  Watchdog& watchdog_;
  SnapshotReader reader_;
  SnapshotLease lease_{reader_, [this] { extend_watchdog_entries(); }};
  bool squashes_root_;
  MountOptions mount_options_;
  fuse_session* session_ = nullptr;
  std::optional<RequestReader> request_reader_;
  GenerationCache<InodeId, posix::AttributeList> recent_extended_attributes_{64};
  GenerationCache<InodeId, std::shared_ptr<const IntervalSet>> recent_data_chunks_{64};
  absl::flat_hash_map<NodeId, OpenNode> open_nodes_;
  absl::flat_hash_map<NodeId, NodePointer> nodes_;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<DirectoryHandle>> directory_handles_;
  std::uint64_t last_handle_id_ = 0;
  TaskScope operations_;
};

}  // namespace shoal
