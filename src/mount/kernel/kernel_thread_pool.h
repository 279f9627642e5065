// The threads of a KernelCaller. A job can block until another has run, so a queued job gets a new thread
// unless a running one becomes free first. If no thread can start, the job stays queued.
//
// Some idle threads are reserved for that case. A job can wait for a request of its node, and that request
// for later jobs of the node. So the reserve serves one node at a time, and its last threads take no job that
// can wait for an inode's lock. The reserve is finite, so requests that lock pages must also check
// is_stalled.
//
// A blocked thread cannot be killed. Each therefore has its own descriptor table, and keeps only the FUSE
// device and an eventfd of the process open.
// Lifetime: the destructor waits for running jobs and discards queued ones. Destroy it before the loop.
#pragma once

#include <memory>

#include "base/common/result.h"
#include "base/runtime/epoll_event_loop.h"

namespace shoal {

class KernelThreadPool {
 public:
  // What a job can wait for.
  struct Dependency {
    std::uint64_t node_id = 0;  // 0 if it waits for no request that needs another job.
    bool includes_inode_locks = false;
  };

  // The callbacks other than `work` run on the loop, and all are destroyed there.
  struct Job {
    Callback work;
    Callback on_start;  // May be null.
    Callback on_complete;
    // The thread ends after `work`, which may then change its state or be recognized by its id.
    bool ends_thread = false;
    Dependency dependency;
  };

  static constexpr std::size_t kReservedThreadCount = 12;

  explicit KernelThreadPool(EpollEventLoop& loop);
  KernelThreadPool(const KernelThreadPool&) = delete;
  KernelThreadPool& operator=(const KernelThreadPool&) = delete;
  ~KernelThreadPool();

  // Call it first. The threads keep the descriptor `device`.
  Status attach_device(int device);
  void submit_job(Job job);
  // True if no thread can start, and a job has been queued for `timeout`.
  [[nodiscard]] bool is_stalled(Duration timeout) const;

 private:
  struct SharedState;

  void start_threads();
  void run_callbacks();

  EpollEventLoop& loop_;
  std::shared_ptr<SharedState> state_;
  std::unique_ptr<DescriptorWatch> event_watch_;
  Timer retry_timer_;
};

}  // namespace shoal
