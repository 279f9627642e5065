#include "fuse/kernel_thread_pool.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "fuse/thread_start.h"
#include "runtime/file_descriptor.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxThreadCount = 4096;
// Most jobs take less time than the start of a thread, so a burst of them needs few threads.
constexpr std::size_t kMaxStartingThreadCount = 8;
constexpr Duration kIdleTimeout = 5s;

void close_other_descriptors(int first_kept, int second_kept) {
  const auto [lower, upper] = std::minmax(first_kept, second_kept);
  if (::close_range(upper + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
  ::close_range(lower + 1, upper - 1, 0);
  ::close_range(STDERR_FILENO + 1, lower - 1, 0);
  const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::dup2(null_device.get(), stream);
}

}  // namespace

struct KernelThreadPool::SharedState {
  void run_thread() {
    ::pthread_setname_np(::pthread_self(), "kernel-caller");
    close_other_descriptors(device, event.get());
    std::unique_lock lock(mutex);
    --starting_count;
    ++idle_count;
    while (wait_for_job(lock) && run_next_job(lock)) continue;
    if (--thread_count == 0) changed.notify_all();
    lock.unlock();
    ::eventfd_write(event.get(), 1);
  }

  // Returns false if the thread should end. The last idle thread stays.
  bool wait_for_job(std::unique_lock<std::mutex>& lock) {
    const auto has_event = [this] { return is_stopping || !jobs.empty(); };
    if (!changed.wait_for(lock, kIdleTimeout, has_event) && idle_count == 1) changed.wait(lock, has_event);
    --idle_count;
    return !is_stopping && !jobs.empty();
  }

  // Returns false if the thread should end.
  bool run_next_job(std::unique_lock<std::mutex>& lock) {
    Job job = std::move(jobs.front());
    jobs.pop_front();
    const bool wakes_loop = job.on_start || jobs.size() > idle_count;
    if (job.on_start) callbacks.push_back(std::move(job.on_start));
    lock.unlock();
    if (wakes_loop) ::eventfd_write(event.get(), 1);
    job.work();
    const bool ends_thread = job.ends_thread;
    lock.lock();
    callbacks.emplace_back([job = std::move(job)]() mutable { job.on_complete(); });
    if (ends_thread) return false;
    ++idle_count;
    lock.unlock();
    ::eventfd_write(event.get(), 1);
    lock.lock();
    return true;
  }

  int device = -1;
  FileDescriptor event;  // Wakes the loop, which runs the callbacks and starts threads.
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Job> jobs;
  std::deque<Callback> callbacks;
  std::size_t thread_count = 0;
  std::size_t starting_count = 0;
  std::size_t idle_count = 0;
  bool is_stopping = false;
};

KernelThreadPool::KernelThreadPool(AsioEventLoop& loop)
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
  state_->event = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  if (!state_->event) return make_system_error(errno, "creating an eventfd");
  event_watch_ = loop_.watch_descriptor(state_->event.get(), [this] { run_callbacks(); });
  start_threads();
  return {};
}

void KernelThreadPool::submit_job(Job job) {
  {
    const std::scoped_lock lock(state_->mutex);
    state_->jobs.push_back(std::move(job));
  }
  state_->changed.notify_one();
  start_threads();
}

// One spare thread lets jobs run when the process has reached a limit on threads.
void KernelThreadPool::start_threads() {
  SharedState& state = *state_;
  std::unique_lock lock(state.mutex);
  for (std::size_t count = state.starting_count;
       count < kMaxStartingThreadCount && state.thread_count < kMaxThreadCount &&
       state.idle_count + state.starting_count <= state.jobs.size();
       ++count) {
    ++state.thread_count;
    ++state.starting_count;
    lock.unlock();
    std::jthread thread = try_start_thread([shared = state_] { shared->run_thread(); });
    lock.lock();
    if (!thread.joinable()) {
      --state.thread_count;
      --state.starting_count;
      if (!state.jobs.empty()) retry_timer_.start(kThreadStartRetryDelay, [this] { start_threads(); });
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
