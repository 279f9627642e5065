#include "mount/kernel/kernel_thread_pool.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <set>

#include "base/runtime/file_descriptor.h"
#include "mount/kernel/thread_start.h"
#include "mount/procfs/mount_point.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxThreadCount = 4096;
// Most jobs take less time than the start of a thread, so a burst of them needs few threads.
constexpr std::size_t kMaxStartingThreadCount = 8;
constexpr Duration kIdleTimeout = 5s;
// The part of the reserve that takes no job with Dependency::includes_inode_locks.
constexpr std::size_t kNotificationThreadCount = 4;
// The reserve then serves another node, because a job can wait for an unreachable set or for the root's lock.
constexpr Duration kReservationTimeout = 500ms;

using Clock = std::chrono::steady_clock;

void close_other_descriptors(const std::set<int>& kept_descriptors) {
  if (::close_range(*kept_descriptors.rbegin() + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
  int first_closed = STDERR_FILENO + 1;
  for (const int kept : kept_descriptors) {
    if (kept > first_closed) ::close_range(first_closed, kept - 1, 0);
    first_closed = std::max(first_closed, kept + 1);
  }
  const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::dup2(null_device.get(), stream);
}

}  // namespace

struct KernelThreadPool::SharedState {
  struct QueuedJob {
    Job job;
    Clock::time_point submission_time;
  };

  void run_thread() {
    ::pthread_setname_np(::pthread_self(), "kernel-caller");
    close_other_descriptors({device, mount_namespace, event.get()});
    std::unique_lock lock(mutex);
    --starting_count;
    ++idle_count;
    if (idle_count > kReservedThreadCount) is_at_limit = false;
    if (needs_thread()) ::eventfd_write(event.get(), 1);
    while (std::optional<Job> job = wait_for_job(lock)) {
      if (!run_job(std::move(*job), lock)) break;
    }
    if (--thread_count == 0) changed.notify_all();
    lock.unlock();
    ::eventfd_write(event.get(), 1);
  }

  [[nodiscard]] bool needs_thread() const {
    return idle_count + starting_count <= jobs.size() + kReservedThreadCount;
  }

  [[nodiscard]] bool may_use_reserve(const Dependency& dependency, bool is_reserved) const {
    if (is_reserved && dependency.node_id != 0 && dependency.node_id != reserving_node_id) return false;
    // One such job may run even if the limit has never allowed a whole reserve.
    return !dependency.includes_inode_locks || idle_count > kNotificationThreadCount ||
           locking_job_count == 0;
  }

  // Removes the first job that an idle thread may start.
  std::optional<Job> take_job() {
    auto entry = jobs.begin();
    if (idle_count <= kReservedThreadCount) {
      if (!is_at_limit) return std::nullopt;
      const bool is_reserved =
          running_node_ids.contains(reserving_node_id) && Clock::now() < reservation_deadline;
      entry = std::ranges::find_if(
          jobs, [&](const QueuedJob& queued) { return may_use_reserve(queued.job.dependency, is_reserved); });
      if (entry != jobs.end() && !is_reserved && entry->job.dependency.node_id != 0) {
        reserving_node_id = entry->job.dependency.node_id;
        reservation_deadline = Clock::now() + kReservationTimeout;
      }
    }
    if (entry == jobs.end()) return std::nullopt;
    Job job = std::move(entry->job);
    jobs.erase(entry);
    return job;
  }

  // Returns no value if the thread should end. The reserve and one more idle thread stay.
  std::optional<Job> wait_for_job(std::unique_lock<std::mutex>& lock) {
    std::optional<Job> job;
    const auto has_event = [&] {
      if (!is_stopping) job = take_job();
      return is_stopping || job.has_value();
    };
    if (!changed.wait_for(lock, kIdleTimeout, has_event) && idle_count <= kReservedThreadCount + 1)
      changed.wait(lock, has_event);
    --idle_count;
    if (is_at_limit && !jobs.empty()) changed.notify_one();
    return job;
  }

  // Returns false if the thread should end.
  bool run_job(Job job, std::unique_lock<std::mutex>& lock) {
    const auto running_entry = running_node_ids.insert(job.dependency.node_id);
    if (job.dependency.includes_inode_locks) ++locking_job_count;
    const bool wakes_loop = job.on_start || (!jobs.empty() && needs_thread());
    if (job.on_start) callbacks.push_back(std::move(job.on_start));
    lock.unlock();
    if (wakes_loop) ::eventfd_write(event.get(), 1);
    job.work();
    const bool ends_thread = job.ends_thread;
    lock.lock();
    running_node_ids.erase(running_entry);
    if (job.dependency.includes_inode_locks) --locking_job_count;
    callbacks.emplace_back([job = std::move(job)]() mutable { job.on_complete(); });
    if (ends_thread) return false;
    ++idle_count;
    lock.unlock();
    ::eventfd_write(event.get(), 1);
    lock.lock();
    return true;
  }

  int device = -1;
  int mount_namespace = -1;
  FileDescriptor event;  // Wakes the loop, which runs the callbacks and starts threads.
  std::mutex mutex;
  std::condition_variable changed;
  std::list<QueuedJob> jobs;
  std::deque<Callback> callbacks;
  std::size_t thread_count = 0;
  std::size_t starting_count = 0;
  std::size_t idle_count = 0;
  std::multiset<std::uint64_t> running_node_ids;
  std::size_t locking_job_count = 0;  // Running jobs with Dependency::includes_inode_locks.
  std::uint64_t reserving_node_id = 0;
  Clock::time_point reservation_deadline;
  bool is_at_limit = false;  // A thread has failed to start since the reserve was last refilled.
  bool is_stopping = false;
};

KernelThreadPool::KernelThreadPool(EpollEventLoop& loop)
    : loop_(loop), state_(std::make_shared<SharedState>()), retry_timer_(loop) {}

KernelThreadPool::~KernelThreadPool() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->changed.notify_all();
  state_->changed.wait(lock, [this] { return state_->thread_count == 0; });
  state_->jobs.clear();
  state_->callbacks.clear();
}

Status KernelThreadPool::attach_device(int device) {
  state_->device = device;
  state_->mount_namespace = hold_mount_namespace();
  state_->event = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  if (!state_->event) return make_system_error(errno, "creating an eventfd");
  event_watch_ = loop_.watch_descriptor(state_->event.get(), [this] { run_callbacks(); });
  start_threads();
  return {};
}

void KernelThreadPool::submit_job(Job job) {
  {
    const std::scoped_lock lock(state_->mutex);
    state_->jobs.push_back({std::move(job), Clock::now()});
  }
  state_->changed.notify_one();
  start_threads();
}

bool KernelThreadPool::is_stalled(Duration timeout) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->is_at_limit && !state_->jobs.empty() &&
         Clock::now() - state_->jobs.front().submission_time >= timeout;
}

void KernelThreadPool::start_threads() {
  SharedState& state = *state_;
  std::unique_lock lock(state.mutex);
  const std::size_t max_starting_count =
      kMaxStartingThreadCount + kReservedThreadCount - std::min(state.idle_count, kReservedThreadCount);
  for (std::size_t count = state.starting_count; count < max_starting_count && state.needs_thread();
       ++count) {
    const bool is_allowed = ++state.thread_count <= kMaxThreadCount;
    ++state.starting_count;
    lock.unlock();
    std::jthread thread;
    if (is_allowed) thread = try_start_thread([shared = state_] { shared->run_thread(); });
    lock.lock();
    if (!thread.joinable()) {
      --state.thread_count;
      --state.starting_count;
      state.is_at_limit = true;
      if (state.jobs.empty()) return;
      state.changed.notify_one();
      retry_timer_.start(kThreadStartRetryDelay, [this] { start_threads(); });
      return;
    }
    thread.detach();
  }
}

void KernelThreadPool::run_callbacks() {
  eventfd_t event_count = 0;
  ::eventfd_read(state_->event.get(), &event_count);
  std::unique_lock lock(state_->mutex);
  std::deque<Callback> callbacks = std::exchange(state_->callbacks, {});
  lock.unlock();
  for (Callback& callback : callbacks) callback();
  start_threads();
}

}  // namespace shoal
