// Makes syncfs wait for the mount on a kernel that sends no SYNCFS (journal/syncfs.md).
//
// The barrier is armed while the kernel has a dirty SentinelInode. Its writeback, whatever the cause, disarms
// the barrier, and ends only after `save_writes`.
// Invariant: the mount acknowledges a write that it has not saved only while the barrier is armed. It also
// keeps it armed while a handle allows a shared writable mapping.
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
  Task<> run_sentinel();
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
  MonotonicTime save_time_;
  MonotonicTime attempt_time_;
  int attempt_error_number_ = 0;  // Of the last attempt that has ended.
  std::vector<std::shared_ptr<Call>> calls_;
  Notifier changed_;
  TaskScope tasks_;
};

}  // namespace shoal
