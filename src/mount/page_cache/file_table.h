// The regular files that are open on this mount.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "client/client.h"
#include "client/data/writeback_errors.h"
#include "client/locks/file_locks.h"
#include "mount/page_cache/append_gatherer.h"
#include "mount/page_cache/append_queue.h"
#include "mount/page_cache/append_turn.h"
#include "mount/page_cache/cached_file.h"
#include "mount/page_cache/chunk_gatherer.h"
#include "mount/page_cache/file_position_guard.h"
#include "mount/page_cache/read_buffer.h"
#include "mount/page_cache/release_barrier.h"
#include "mount/page_cache/slow_write_calls.h"

namespace shoal {

// What the handles of one inode share.
struct OpenInode {
  OpenInode(const KernelAccess& kernel, InodeId inode_id)
      : releases(kernel.loop), appends(kernel.loop), append_turn(kernel.loop, kernel.caller, inode_id) {}

  // The calls that have written bytes which no WRITE has carried yet: read_write_call_count, by thread id.
  [[nodiscard]] std::multimap<pid_t, std::uint64_t> list_gathered_calls() const {
    std::multimap<pid_t, std::uint64_t> calls = append_gatherer.list_gathered_calls();
    if (const auto call = chunk_gatherer.find_gathered_call()) calls.insert(*call);
    return calls;
  }

  // The mode, uid and gid that this mount saw last. They decide whether a write clears setuid and setgid.
  Attributes permissions;
  ReleaseBarrier releases;
  std::unique_ptr<FileLocks> locks;  // Null until the first lock request.
  std::shared_ptr<CachedFile> cache;
  ReadBufferWriter::Registration mapping_registration;
  AppendQueue appends;
  AppendGatherer append_gatherer;
  AppendTurn append_turn;
  ChunkGatherer chunk_gatherer;
  std::size_t handle_count = 0;
};

// One open file description.
struct OpenDescription {
  std::shared_ptr<OpenInode> inode;
  std::shared_ptr<OpenFile> file;
  NodeId node_id = 0;
  int open_flags = 0;
  bool is_writable = false;
  bool is_released = false;  // The kernel sends RELEASE only after the writeback of the handle's mappings.
  bool has_unidentified_write = false;  // The call of the latest WRITE was asynchronous or untraceable.
  WritebackErrors::Cursor error_cursor;
  std::shared_ptr<const void> execution;  // From CachedFile::start_execution.
  FilePositionGuard read_guard;
  FilePositionGuard write_guard;
  SlowWriteCalls slow_writes;
};

class FileTable {
 public:
  FileTable(const KernelAccess& kernel, Client& client);

  std::uint64_t add_handle(NodeId node_id, const Attributes& permissions, int flags);
  // Adds a handle that only keeps the file's CachedFile. It has no watch, and cannot read or write.
  std::uint64_t add_internal_handle(NodeId node_id, const Attributes& permissions);
  // The result is shared, because a killed caller's read may outlive its handle.
  std::shared_ptr<OpenDescription> get_handle(std::uint64_t handle_id) { return handles_.at(handle_id); }
  void remove_handle(std::uint64_t handle_id);
  WritebackErrors& get_writeback_errors() { return client_.get_writeback_errors(); }
  FileLocks& get_locks(std::uint64_t handle_id);
  // Makes the kernel write back the stores to every mapping. Later page faults in those files fail.
  Task<> revoke_writable_pages();
  // Call it once no request can arrive. Reports the stores that the kernel may still have as lost.
  void record_disconnection();

  // These return null unless the inode is open.
  [[nodiscard]] std::shared_ptr<OpenInode> find_inode(InodeId inode_id) const;
  [[nodiscard]] std::shared_ptr<CachedFile> find_cache(InodeId inode_id) const;
  // Every reply with a regular file's attributes sends the result, without suspending again.
  // Fails if the file is open and its watch cannot be renewed, and as CacheUpdater::prepare_reply does.
  Task<Result<Attributes>> prepare_reply(pid_t thread_id, Attributes attributes,
                                         SizeReplyUse use = SizeReplyUse::kUpdateInode);
  // Call it once the kernel has forgotten the inode.
  void forget_inode(InodeId inode_id) { nodes_.erase(inode_id); }
  // Returns true for a closed regular file whose size in the kernel may differ from that in `attributes`.
  // Adding a handle then makes prepare_reply correct it.
  bool record_closed_size(const Attributes& attributes);
  // Call it for a request whose caller holds the inode's lock.
  void confirm_earlier_callers(InodeId inode_id);
  // For SETATTR and LINK, whose size the kernel applies even if it has been raised meanwhile.
  void record_unconditional_reply(InodeId inode_id, pid_t thread_id, bool is_truncation = false);

  // Has no effect unless the inode is open.
  void update_permissions(const Attributes& permissions);
  [[nodiscard]] std::vector<std::uint64_t> list_handle_ids() const;
  [[nodiscard]] bool has_writable_handles() const;
  [[nodiscard]] bool allows_writable_mapping() const;
  [[nodiscard]] absl::flat_hash_map<NodeId, std::shared_ptr<OpenInode>> list_nodes_with_writable_pages()
      const;

 private:
  [[nodiscard]] KernelSize* find_kernel_size(InodeId inode_id) const;

  KernelAccess kernel_;
  Client& client_;
  absl::flat_hash_map<InodeId, NodeAttributes> nodes_;  // Of the regular files that have a node.
  bool are_writable_fills_stopped_ = false;
  std::uint64_t last_handle_id_ = 0;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<OpenDescription>> handles_;
  absl::flat_hash_map<InodeId, std::shared_ptr<OpenInode>> inodes_;
  TaskScope closed_caches_;
};

}  // namespace shoal
