#include "runtime/worker_pool.h"

#include <pthread.h>

namespace shoal {

WorkerPool::WorkerPool(AsioEventLoop& loop, std::string thread_name, std::size_t max_thread_count,
                       Duration idle_timeout)
    : loop_(loop),
      thread_name_(std::move(thread_name)),
      max_thread_count_(std::max<std::size_t>(max_thread_count, 1)),
      idle_timeout_(idle_timeout) {}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_available_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  if (exited_thread_.joinable()) exited_thread_.join();
}

void WorkerPool::submit(Callback work, Callback on_complete) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({std::move(work), std::move(on_complete)});
    if (threads_.size() < std::min(max_thread_count_, busy_thread_count_ + jobs_.size())) {
      const auto thread = threads_.emplace(threads_.end());
      *thread = std::thread([this, thread] { run_thread(thread); });
    }
  }
  job_available_.notify_one();
}

void WorkerPool::run_thread(std::list<std::thread>::iterator thread) {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  std::unique_lock lock(mutex_);
  while (wait_for_job(lock)) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_thread_count_;
    lock.unlock();
    job.work();
    loop_.post_from_other_thread([job = std::move(job)]() mutable {
      if (job.on_complete) job.on_complete();
    });
    lock.lock();
    --busy_thread_count_;
  }
  if (is_stopping_) return;
  std::thread previous_thread = std::exchange(exited_thread_, std::move(*thread));
  threads_.erase(thread);
  lock.unlock();
  if (previous_thread.joinable()) previous_thread.join();
}

bool WorkerPool::wait_for_job(std::unique_lock<std::mutex>& lock) {
  const auto has_event = [this] { return is_stopping_ || !jobs_.empty(); };
  return job_available_.wait_for(lock, idle_timeout_, has_event) && !is_stopping_;
}

}  // namespace shoal
