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
  // The descriptors of `writer_thread_id` come first, because a search of all processes can outlast the size.
  void block_appends(InodeId inode_id, pid_t writer_thread_id, bool has_known_appenders);
  // True if block_appends has found that the thread holds the lock or waits for it, and it has not returned.
  [[nodiscard]] bool is_blocking_appends(InodeId inode_id) const;

 private:
  struct Attempt {
    pid_t writer_thread_id = 0;
    bool has_known_appenders = false;
    bool is_queued = true;
    bool has_slept_in_call = false;
    std::atomic<pid_t> thread_id = 0;  // 0 outside the call that takes the lock.
  };

  using DescriptorPaths = std::map<InodeId, std::filesystem::path>;
  using PathLister = std::function<std::vector<std::filesystem::path>()>;

  Task<> search_writers();
  Task<> search_processes();
  // Sets the paths of those files for which `list_paths`, which blocks, returns a descriptor.
  Task<DescriptorPaths> find_descriptors(DescriptorPaths paths, PathLister list_paths);
  Task<> hold_lock(InodeId inode_id, std::filesystem::path descriptor_path);

  EventLoop& loop_;
  KernelCaller& kernel_;
  dev_t device_;
  std::map<InodeId, std::shared_ptr<Attempt>> attempts_;
  DescriptorPaths missing_paths_;   // The files that wait for a search of all processes.
  MonotonicTime next_search_time_;  // For the files without known appenders.
  Notifier path_missed_{loop_};
  TaskScope holders_;
  TaskScope process_searcher_;
  TaskScope writer_searcher_;
};

}  // namespace shoal
