#include "base/runtime/worker_pool.h"

#include <system_error>

namespace shoal {

WorkerPool::WorkerPool(EpollEventLoop& loop, std::string thread_name, std::size_t max_thread_count,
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
  for (Thread& thread : threads_) thread.join();
  exited_thread_.join();
}

void WorkerPool::submit(Callback work, Callback on_complete) {
  submit_job({std::move(work), std::move(on_complete)});
}

void WorkerPool::submit_detached(Callback work) {
  submit_job({std::move(work), nullptr, /*is_detached=*/true});
}

void WorkerPool::submit_job(Job job) {
  std::unique_lock lock(mutex_);
  if (threads_.size() < std::min(max_thread_count_, busy_thread_count_ + jobs_.size() + 1))
    try_start_thread();
  if (threads_.empty()) {
    lock.unlock();
    return run_job(std::move(job));
  }
  jobs_.push_back(std::move(job));
  lock.unlock();
  job_available_.notify_one();
}

void WorkerPool::try_start_thread() {
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = Thread(thread_name_.c_str(), [this, thread] { run_thread(thread); });
  } catch (const std::system_error&) {
    threads_.erase(thread);
  }
}

void WorkerPool::run_job(Job job) {
  job.work();
  if (job.is_detached) return;
  loop_.post_from_other_thread([job = std::move(job)]() mutable {
    if (job.on_complete) job.on_complete();
  });
}

void WorkerPool::run_thread(std::list<Thread>::iterator thread) {
  std::unique_lock lock(mutex_);
  while (wait_for_job(lock)) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_thread_count_;
    lock.unlock();
    run_job(std::move(job));
    lock.lock();
    --busy_thread_count_;
  }
  if (is_stopping_) return;
  Thread previous_thread = std::exchange(exited_thread_, std::move(*thread));
  threads_.erase(thread);
  lock.unlock();
  previous_thread.join();
}

bool WorkerPool::wait_for_job(std::unique_lock<std::mutex>& lock) {
  const auto has_event = [this] { return is_stopping_ || !jobs_.empty(); };
  return job_available_.wait_for(lock, idle_timeout_, has_event) && !is_stopping_;
}

}  // namespace shoal
