// Makes syncfs wait for the mount on a kernel that sends no SYNCFS (journal/syncfs.md).
//
// The barrier is armed while the kernel has a dirty SentinelInode. Its writeback, whatever the cause, disarms
// the barrier, and ends only after `save_writes`.
// Invariant: the mount acknowledges a write that it has not saved only while the barrier is armed. It also
// keeps it armed while a handle allows a shared writable mapping. While is_unavailable, it gives the kernel
// no page of such a file.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/kernel_caller.h"
#include "fuse/sentinel_inode.h"
#include "runtime/async.h"

namespace shoal {

class SyncBarrier {
 public:
  // syncfs reports the error of `save_writes`, which may arm the barrier again.
  SyncBarrier(EventLoop& loop, KernelCaller& kernel, std::function<Task<Status>()> save_writes)
      : loop_(loop), kernel_(kernel), save_writes_(std::move(save_writes)), changed_(loop) {}

  // Call it first. `device` is the descriptor from which requests are read. If `receives_syncfs`, the barrier
  // is always armed.
  void configure_connection(int device, bool receives_syncfs);
  // Returns false if the request, whose body follows `header`, is not for a sentinel.
  bool handle_request(const fuse_in_header& header);

  [[nodiscard]] bool is_armed() const { return receives_syncfs_ || armed_node_id_ != 0; }
  // Returns is_armed. An attempt continues after `timeout`: it can wait for the lock of the root.
  Task<bool> try_arm(Duration timeout);
  // Waits until the attempt to arm has closed its descriptors, or has run for `timeout`.
  Task<> wait_for_attempt(Duration timeout);
  // True if the barrier cannot be armed: no directory of the mount is reachable, or consecutive attempts
  // failed.
  [[nodiscard]] bool is_unavailable() const { return attempt_error_number_ != 0; }
  // Keeps a detached copy of the mount while `is_needed` returns true, so that the barrier can be armed after
  // the root is covered or unmounted. Has no effect without CAP_SYS_ADMIN.
  Task<> retain_root(std::function<bool()> is_needed);

  // For `save_writes`. Calls fsync on an open file from an own thread, and returns the error number or 0.
  // Returns no value if it cannot open the file.
  Task<std::optional<int>> sync_node(NodeId node_id);
  // The GETATTR of such a thread must neither wait nor change the kernel's attributes.
  [[nodiscard]] bool is_syncing_thread(pid_t thread_id) const;

 private:
  struct Call {
    std::atomic<pid_t> thread_id = -1;
    int result = 0;
    std::atomic<bool> has_result;
  };

  // `function` gets the sentinels' directory.
  Task<int> call_during_writeback(std::function<int(const FileDescriptor&)> function);
  Task<> hold_root(std::function<bool()> is_needed);
  [[nodiscard]] MountPoint get_mount_point() const;
  SentinelInode& add_sentinel(int writeback_error_number = 0);
  // Arms the barrier, and handles the writeback.
  Task<> run_sentinel(int failure_count = 0);
  Task<> report_error(int error_number);

  EventLoop& loop_;
  KernelCaller& kernel_;
  std::function<Task<Status>()> save_writes_;
  int device_ = -1;
  bool receives_syncfs_ = false;
  std::map<NodeId, SentinelInode> sentinels_;
  NodeId last_node_id_ = kSentinelDirectoryId;
  NodeId armed_node_id_ = 0;
  bool is_arming_ = false;
  bool skips_fsync_ = false;  // See sentinel_inode.h.
  bool is_holding_root_ = false;
  std::optional<std::filesystem::path> held_root_path_;  // Empty if hold_root has failed to copy the mount.
  MonotonicTime save_time_;
  MonotonicTime attempt_time_;
  int attempt_error_number_ = 0;  // Of the last attempt that has ended.
  std::vector<std::shared_ptr<Call>> calls_;
  Notifier changed_;
  TaskScope tasks_;
};

}  // namespace shoal
