// Runs blocking or slow work off an event loop. Threads start on demand and exit when they are idle.
// With one thread, work runs in submission order.
// Lifetime: the destructor waits for running work and discards queued work. Destroy it before the loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <string>

#include "base/common/thread.h"
#include "base/runtime/epoll_event_loop.h"

namespace shoal {

class WorkerPool {
 public:
  static constexpr Duration kDefaultIdleTimeout = 5s;

  // `thread_name` has at most 15 characters.
  WorkerPool(EpollEventLoop& loop, std::string thread_name, std::size_t max_thread_count,
             Duration idle_timeout = kDefaultIdleTimeout);
  ~WorkerPool();

  // Runs `work` on a pool thread, then `on_complete` on the loop. Both are destroyed on the loop.
  // If the pool has no thread and cannot start one, `work` runs before this returns.
  void submit(Callback work, Callback on_complete);
  // The same without waking the loop: `work` is destroyed on the thread that has run it.
  void submit_detached(Callback work);

 private:
  struct Job {
    Callback work;
    Callback on_complete;
    bool is_detached = false;
  };

  void submit_job(Job job);
  void try_start_thread();
  void run_job(Job job);
  void run_thread(std::list<Thread>::iterator thread);
  bool wait_for_job(std::unique_lock<std::mutex>& lock);

  EpollEventLoop& loop_;
  const std::string thread_name_;
  const std::size_t max_thread_count_;
  const Duration idle_timeout_;

  std::mutex mutex_;
  std::condition_variable job_available_;
  std::deque<Job> jobs_;
  std::list<Thread> threads_;
  Thread exited_thread_;  // Joined by the next thread that exits, or by the destructor.
  std::size_t busy_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace shoal
