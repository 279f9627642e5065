// The threads of a KernelCaller. A job can block until another has run, so a queued job gets a new thread
// unless a running one becomes free first. If no thread can start, the job stays queued.
//
// A blocked thread cannot be killed. Each therefore has its own descriptor table, and keeps only the FUSE
// device and an eventfd of the process open.
// Lifetime: the destructor waits for running jobs and discards queued ones. Destroy it before the loop.
#pragma once

#include <memory>

#include "common/result.h"
#include "runtime/asio_event_loop.h"

namespace shoal {

class KernelThreadPool {
 public:
  // The callbacks other than `work` run on the loop, and all are destroyed there.
  struct Job {
    Callback work;
    Callback on_start;  // May be null.
    Callback on_complete;
    // The thread ends after `work`, which may then change its state or be recognized by its id.
    bool ends_thread = false;
  };

  explicit KernelThreadPool(AsioEventLoop& loop);
  KernelThreadPool(const KernelThreadPool&) = delete;
  KernelThreadPool& operator=(const KernelThreadPool&) = delete;
  ~KernelThreadPool();

  // Call it first. The threads keep the descriptor `device`.
  Status attach_device(int device);
  void submit_job(Job job);

 private:
  struct SharedState;

  void start_threads();
  void run_callbacks();

  AsioEventLoop& loop_;
  std::shared_ptr<SharedState> state_;
  std::unique_ptr<DescriptorWatch> event_watch_;
  Timer retry_timer_;
};

}  // namespace shoal
