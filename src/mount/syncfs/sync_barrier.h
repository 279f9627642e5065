// Makes syncfs wait for a mount that receives no SYNCFS (journal/syncfs.md). One that does uses a sentinel
// only in start_error_report.
//
// The barrier is armed while the kernel has a dirty SentinelInode. Its writeback, whatever the cause, disarms
// the barrier, and ends only after `save_writes`.
// Invariant: the mount keeps it armed while a handle allows a shared writable mapping, and fills a page of
// such a file only while it is armed.
//
// Once the connection has ended, older kernels drop a modified page without an error. There a second sentinel
// has an unanswered WRITE until the same time. Its abort fails a syncfs that is waiting when all processes
// are killed.
//
// The sentinel's descriptor keeps the file system alive. So if an unmount may be waiting for it, the barrier
// is disarmed once no writable handle remains.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/runtime/async.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/syncfs/sentinel/sentinel_holder.h"
#include "mount/syncfs/sentinel/sentinel_inode.h"

namespace shoal {

class SyncBarrier {
 public:
  // syncfs reports the error of `save_writes`, which may arm the barrier again.
  SyncBarrier(EventLoop& loop, KernelCaller& kernel, std::function<Task<Status>()> save_writes,
              std::function<bool()> has_writable_handles)
      : loop_(loop),
        kernel_(kernel),
        save_writes_(std::move(save_writes)),
        has_writable_handles_(std::move(has_writable_handles)),
        changed_(loop) {}

  // Call it first. `device` is the descriptor from which requests are read. If `receives_syncfs`, the barrier
  // is always armed.
  void configure_connection(int device, bool receives_syncfs);
  // Returns false if the request, whose body follows `header`, is not for a sentinel.
  bool handle_request(const fuse_in_header& header);

  // True if sync(2) and syncfs wait for FileSystem::sync_file_system, and syncfs fails once the mount has
  // died. It is constant from the INIT request on. Only such a mount can buffer writes safely.
  [[nodiscard]] bool receives_syncfs() const { return receives_syncfs_; }
  [[nodiscard]] bool is_armed() const { return receives_syncfs() || armed_node_id_ != 0; }
  // Returns is_armed. An attempt continues after `timeout`: it can wait for the lock of the root.
  Task<bool> try_arm(Duration timeout);
  [[nodiscard]] bool may_block_unmount() const {
    return is_arming_ || (last_armed_holder_ && last_armed_holder_->blocks_unmount());
  }
  // For a FLUSH. Waits for at most `timeout` for an attempt to arm. If `may_disarm`, it then waits as long
  // for the close of the sentinels that would make umount fail.
  Task<> prepare_for_unmount(bool may_disarm, Duration timeout);
  // Call it after the removal of a writable handle.
  void notify_handle_removed() { changed_.notify_all(); }
  // True if the barrier cannot be armed: no directory of the mount is reachable, or consecutive attempts
  // failed.
  [[nodiscard]] bool is_unavailable() const { return attempt_error_number_ != 0; }

  // Makes the next syncfs on every descriptor fail, also one that is waiting for the barrier.
  // The error is always EIO, because some kernels do not record ETIMEDOUT.
  // A failed SYNCFS cannot replace this: it reaches one descriptor, and sync(2) and a remount discard it.
  void start_error_report();
  // Fails if the kernel has not recorded every error of start_error_report within `timeout`.
  Task<Status> wait_for_error_report(Duration timeout);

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
  SentinelInode& add_sentinel(int writeback_error_number = 0);
  // Arms the barrier, and handles the writeback.
  Task<> run_sentinel(int failure_count = 0);
  Task<> run_holder(std::shared_ptr<SentinelHolder> holder, NodeId node_id, int failure_count);
  void finish_attempt(int error_number);
  [[nodiscard]] bool needs_close(const SentinelHolder& holder) const;
  // Returns the error number of a failed attempt, or 0.
  Task<int> report_error();
  Task<> report_queued_errors();

  EventLoop& loop_;
  KernelCaller& kernel_;
  std::function<Task<Status>()> save_writes_;
  std::function<bool()> has_writable_handles_;
  int device_ = -1;
  bool receives_syncfs_ = false;
  std::map<NodeId, SentinelInode> sentinels_;
  std::map<NodeId, std::shared_ptr<SentinelHolder>> holders_;  // Until their threads end.
  std::shared_ptr<SentinelHolder> last_armed_holder_;
  std::size_t arm_waiter_count_ = 0;
  NodeId last_node_id_ = kSentinelDirectoryId;
  NodeId armed_node_id_ = 0;
  bool is_arming_ = false;
  std::set<NodeId> unsaved_node_ids_;  // The sentinels whose SETATTR must wait for `save_writes`.
  bool skips_fsync_ = false;           // See sentinel_inode.h.
  MonotonicTime save_time_;
  MonotonicTime attempt_time_;
  int attempt_error_number_ = 0;  // Of the last attempt that has ended.
  bool has_queued_error_ = false;
  bool is_reporting_ = false;
  std::vector<std::shared_ptr<Call>> calls_;
  Notifier changed_;
  TaskScope tasks_;
};

}  // namespace shoal
