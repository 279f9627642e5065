// Keeps appends from starting while the kernel's size of a file is outdated or unknown. For the watchdog.
//
// The kernel takes an append's position from its size, under the inode's lock. A thread holds that lock in a
// call that waits for a GETATTR, which the mount answers only after it has corrected the size. A stopped
// mount answers no lookup, so the thread reaches the file through a process's descriptor in /proc.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>

#include "base/runtime/async.h"
#include "mount/kernel/kernel_caller.h"
#include "protocol/placement.h"

namespace shoal {

class AppendBlocker {
 public:
  AppendBlocker(EventLoop& loop, KernelCaller& kernel, dev_t device)
      : loop_(loop), kernel_(kernel), device_(device) {}

  // Call it repeatedly. An attempt fails if no process that it may trace has a descriptor of the file. The
  // mount then refuses an append that has a wrong position.
  void block_appends(InodeId inode_id, bool has_known_appenders);
  // True if block_appends has found that the thread holds the lock or waits for it, and it has not returned.
  [[nodiscard]] bool is_blocking_appends(InodeId inode_id) const;

 private:
  struct Attempt {
    bool is_queued = true;
    bool has_slept_in_call = false;
    std::atomic<pid_t> thread_id = 0;  // 0 outside the call that takes the lock.
  };

  Task<> run_searches();
  Task<> hold_lock(InodeId inode_id, std::filesystem::path descriptor_path);

  EventLoop& loop_;
  KernelCaller& kernel_;
  dev_t device_;
  std::map<InodeId, std::shared_ptr<Attempt>> attempts_;
  TaskScope holders_;
  TaskScope searcher_;
};

}  // namespace shoal
