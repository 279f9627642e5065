#include "mount/procfs/thread_inspector.h"

#include <pthread.h>

#include <condition_variable>
#include <ctime>
#include <mutex>

#include "mount/kernel/reply_queue.h"
#include "mount/kernel/thread_start.h"
#include "mount/procfs/own_thread.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// A read of a preempted thread's registers also sleeps, but wakes at each timer tick.
constexpr Duration kBlockedReadTimeout = 50ms;

thread_local ThreadInspector* current_inspector = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

Duration read_clock(clockid_t clock_id) {
  timespec time = {};
  ::clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

struct ThreadInspector::Worker {
  // Returns null if no thread can start.
  static std::shared_ptr<Worker> try_start() {
    auto worker = std::make_shared<Worker>();
    std::jthread thread = try_start_thread([worker] { worker->run_jobs(); });
    if (!thread.joinable()) return nullptr;
    ::pthread_getcpuclockid(thread.native_handle(), &worker->cpu_clock_id);
    thread.detach();
    return worker;
  }

  void run_jobs() {
    std::unique_lock lock(mutex);
    thread_directory = get_own_thread_directory();
    while (true) {
      changed.wait(lock, [this] { return job || is_stopped; });
      if (!job) return;
      lock.unlock();
      job();
      lock.lock();
      job = nullptr;
      changed.notify_all();
    }
  }

  // Returns false once the worker has slept for kBlockedReadTimeout. It then ends after `new_job`.
  bool try_run(std::function<void()> new_job) {
    std::unique_lock lock(mutex);
    job = std::move(new_job);
    changed.notify_all();
    while (true) {
      const Duration cpu_time = read_clock(cpu_clock_id);
      if (changed.wait_for(lock, kBlockedReadTimeout, [this] { return !job; })) return true;
      is_stopped = is_thread_sleeping(thread_directory) && read_clock(cpu_clock_id) == cpu_time;
      if (is_stopped) return false;
    }
  }

  bool has_job() {
    const std::scoped_lock lock(mutex);
    return job != nullptr;
  }

  void request_stop() {
    const std::scoped_lock lock(mutex);
    is_stopped = true;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::function<void()> job;  // Null once it has returned.
  bool is_stopped = false;
  std::string thread_directory;
  clockid_t cpu_clock_id = 0;
};

// The worker starts early, because the process may later reach its limit on threads.
ThreadInspector::ThreadInspector() : worker_(Worker::try_start()) { current_inspector = this; }

ThreadInspector::~ThreadInspector() {
  current_inspector = nullptr;
  if (worker_) worker_->request_stop();
}

ThreadInspector* ThreadInspector::find_required_inspector(pid_t thread_id) {
  const bool is_required = current_inspector != nullptr && is_visible_in_proc(thread_id) &&
                           !current_inspector->request_counts_.contains(thread_id);
  return is_required ? current_inspector : nullptr;
}

bool ThreadInspector::try_run(pid_t thread_id, std::function<void()> job) {
  absl::erase_if(blocked_workers_, [](const auto& entry) { return !entry.second->has_job(); });
  if (blocked_workers_.contains(thread_id)) return false;
  if (!worker_) worker_ = Worker::try_start();
  // A missing result could lose a read's bytes, which is worse than the risk of blocking.
  if (!worker_) {
    job();
    return true;
  }
  flush_queued_replies(thread_id);
  if (worker_->try_run(std::move(job))) return true;
  blocked_workers_[thread_id] = std::exchange(worker_, nullptr);
  return false;
}

WaitingThread::WaitingThread(pid_t thread_id) : thread_id_(thread_id) {
  if (current_inspector != nullptr) ++current_inspector->request_counts_[thread_id];
}

WaitingThread::~WaitingThread() {
  if (current_inspector != nullptr && --current_inspector->request_counts_[thread_id_] == 0)
    current_inspector->request_counts_.erase(thread_id_);
}

}  // namespace shoal
