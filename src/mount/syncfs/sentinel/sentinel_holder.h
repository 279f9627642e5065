// Keeps a dirty sentinel (sentinel_inode.h) open on a thread of the KernelCaller.
//
// That thread has its own descriptor table, without the FUSE device. So if the process is killed, the kernel
// closes the sentinel, and the end of the connection releases a close that waits for a reply.
#pragma once

#include <atomic>
#include <filesystem>

#include "mount/dentries/node_table.h"
#include "mount/procfs/mount_point.h"

namespace shoal {

// For a thread of the KernelCaller, before it opens a sentinel. Returns an error number or 0.
int close_device_in_thread(int device);

// Construct and destroy it on a thread that has the process's descriptor table.
class SentinelHolder {
 public:
  // Unless `page_node_id` is 0, hold_sentinel first starts the writeback of a page of that sentinel.
  explicit SentinelHolder(NodeId page_node_id);

  // Blocks, and sets errno on failure. Prefers open_held_directory.
  static FileDescriptor open_directory(const MountPoint& mount_point);

  // Makes the sentinel dirty, and blocks until request_close. Returns an error number or 0.
  // It sends the directory a request after each change of is_dirty or has_mount_table_changed.
  int hold_sentinel(const MountPoint& mount_point, NodeId node_id, bool skips_fsync);
  void request_close() const;

  [[nodiscard]] bool is_dirty() const { return is_dirty_; }
  [[nodiscard]] const std::filesystem::path& get_directory_path() const { return directory_path_; }
  // True if the descriptor makes umount fail with EBUSY, because no detached copy of the mount is permitted.
  [[nodiscard]] bool blocks_unmount() const { return blocks_unmount_; }
  // If true, the descriptor may be the last reference to an unmounted file system.
  [[nodiscard]] bool has_mount_table_changed() const { return has_mount_table_changed_; }

 private:
  NodeId page_node_id_;
  FileDescriptor pipe_read_end_;
  FileDescriptor pipe_write_end_;
  std::filesystem::path directory_path_;  // In /proc. Constant once is_dirty_ is set.
  std::atomic<bool> is_dirty_;
  std::atomic<bool> blocks_unmount_;
  std::atomic<bool> has_mount_table_changed_;
};

}  // namespace shoal
