// The loop keeps each descriptor in a level-triggered epoll set, so an iteration makes one system call of its
// own. Events are dispatched after epoll_wait has returned, which bounds an iteration and gives defer() its
// meaning.
#include "base/runtime/epoll_event_loop.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <atomic>
#include <list>
#include <mutex>
#include <random>
#include <system_error>
#include <vector>

#include "base/common/check.h"
#include "base/runtime/file_descriptor.h"
#include "base/runtime/machine_load.h"
#include "base/runtime/monotonic_clock.h"
#include "base/runtime/signals.h"
#include "base/runtime/timer_queue.h"

namespace shoal {
namespace {

// A callback that posts or defers another starts a new generation. These limits return the loop to its input.
constexpr int kMaxPostedGenerationCount = 32;
constexpr int kMaxDeferredGenerationCount = 4;
constexpr std::size_t kInitialEventCapacity = 256;

class CallbackQueue {
 public:
  void push(Callback callback) { pending_.push_back(std::move(callback)); }
  [[nodiscard]] bool empty() const { return pending_.empty(); }

  // Runs the callbacks that are queued now, but not the ones that they queue.
  void run_generation() {
    running_.swap(pending_);
    for (Callback& callback : running_) std::exchange(callback, nullptr)();
    running_.clear();
  }

  void discard_generation() { std::exchange(pending_, {}); }

 private:
  std::vector<Callback> pending_;
  std::vector<Callback> running_;
};

FileDescriptor check_descriptor(int descriptor) {
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "cannot create an event loop");
  return FileDescriptor(descriptor);
}

void add_to_epoll_set(int epoll, int descriptor, std::uint32_t events, void* source) {
  epoll_event event{.events = events, .data = {.ptr = source}};
  if (::epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) < 0)
    throw std::system_error(errno, std::generic_category(), "cannot add a descriptor to an epoll set");
}

// Shared with the list of ready events, which may outlive the DescriptorWatch.
class WatchState : public std::enable_shared_from_this<WatchState> {
 public:
  WatchState(int epoll, int descriptor, Callback on_readable)
      : epoll_(epoll), descriptor_(descriptor), on_readable_(std::move(on_readable)) {
    add_to_epoll_set(epoll_, descriptor_, registered_events_, this);
  }

  // Disabling is lazy: the registration changes only if an event arrives meanwhile.
  void set_read_enabled(bool enabled) {
    is_read_enabled_ = enabled;
    if (enabled && (registered_events_ & EPOLLIN) == 0) update_registration();
  }

  void wait_writable(Callback callback) {
    on_writable_ = std::move(callback);
    if ((registered_events_ & EPOLLOUT) == 0) update_registration();
  }

  void close() {
    is_read_enabled_ = false;
    on_writable_ = nullptr;
    is_closed_ = true;
    ::epoll_ctl(epoll_, EPOLL_CTL_DEL, descriptor_, nullptr);
  }

  void dispatch_events(std::uint32_t events) {
    if ((events & (EPOLLERR | EPOLLHUP)) != 0) events |= EPOLLIN | EPOLLOUT;
    if ((events & EPOLLOUT) != 0 && on_writable_) std::exchange(on_writable_, nullptr)();
    if ((events & EPOLLIN) != 0 && is_read_enabled_) on_readable_();
    update_registration();
  }

 private:
  // epoll always reports a hangup, so a descriptor without interest is edge-triggered.
  void update_registration() {
    epoll_event event{.events = (is_read_enabled_ ? EPOLLIN : 0U) | (on_writable_ ? EPOLLOUT : 0U),
                      .data = {.ptr = this}};
    if (event.events == 0) event.events = EPOLLET;
    if (is_closed_ || std::exchange(registered_events_, event.events) == event.events) return;
    SHOAL_CHECK(::epoll_ctl(epoll_, EPOLL_CTL_MOD, descriptor_, &event) == 0,
                "epoll_ctl failed: descriptor={} errno={}", descriptor_, errno);
  }

  const int epoll_;
  const int descriptor_;
  Callback on_readable_;
  Callback on_writable_;
  bool is_read_enabled_ = true;
  bool is_closed_ = false;
  std::uint32_t registered_events_ = EPOLLIN;
};

class EpollDescriptorWatch final : public DescriptorWatch {
 public:
  explicit EpollDescriptorWatch(std::shared_ptr<WatchState> state) : state_(std::move(state)) {}
  ~EpollDescriptorWatch() override { state_->close(); }

  void set_read_enabled(bool enabled) override { state_->set_read_enabled(enabled); }
  void wait_writable(Callback callback) override { state_->wait_writable(std::move(callback)); }

 private:
  std::shared_ptr<WatchState> state_;
};

std::mt19937_64 create_random_engine() {
  std::random_device device;
  std::array<std::uint32_t, 8> entropy{};
  std::ranges::generate(entropy, std::ref(device));
  std::seed_seq seed(entropy.begin(), entropy.end());
  return std::mt19937_64(seed);
}

}  // namespace

class EpollEventLoop::Implementation {
 public:
  // Both descriptors are edge-triggered, so neither is ever read.
  Implementation() {
    for (FileDescriptor* descriptor : {&wakeup_event_, &wakeup_timer_})
      add_to_epoll_set(epoll_.get(), descriptor->get(), EPOLLIN | EPOLLET, descriptor);
  }

  void run_iteration() {
    wait_for_events();
    // Read before any callback, so that a timer which this iteration starts runs after its output.
    const MonotonicTime start_time = read_monotonic_clock();
    for (const auto& [watch, events] : ready_watches_) watch->dispatch_events(events);
    ready_watches_.clear();
    run_expired_timers(start_time);
    run_posted_callbacks();
    for (int count = 0; count < kMaxDeferredGenerationCount && !deferred.empty(); ++count) {
      deferred.run_generation();
      run_posted_callbacks();
    }
  }

  Duration get_spin_duration() {
    const MonotonicTime time = read_monotonic_clock();
    const Duration duration = spin_policy.get_spin_duration(time, expected_completion_count > 0);
    return duration > 0s && machine_load_.has_spare_core(time) ? duration : 0s;
  }

  std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, Callback on_readable) {
    ::fcntl(descriptor, F_SETFL, ::fcntl(descriptor, F_GETFL) | O_NONBLOCK);
    return std::make_unique<EpollDescriptorWatch>(
        std::make_shared<WatchState>(epoll_.get(), descriptor, std::move(on_readable)));
  }

  void wake() const { ::eventfd_write(wakeup_event_.get(), 1); }

  // Wakes the loop under the lock, since the callback may lead to the loop's destruction.
  void post_from_other_thread(Callback callback) {
    std::list<Callback> node;
    node.push_back(std::move(callback));
    const std::scoped_lock lock(mutex_);
    foreign_callbacks_.splice(foreign_callbacks_.end(), node);
    if (foreign_callbacks_.size() == 1) wake();
  }

  void set_termination_handler(Callback callback) {
    on_termination_ = std::move(callback);
    if (signals_) return;
    signals_.emplace();
    add_to_epoll_set(epoll_.get(), TerminationSignals::get_descriptor(), EPOLLIN | EPOLLET, &signals_);
  }

  // The destructor of a callback may schedule or cancel others.
  void discard_callbacks() {
    signals_.reset();
    take_foreign_callbacks();
    while (!posted.empty() || !deferred.empty() || !timers.empty()) {
      posted.discard_generation();
      deferred.discard_generation();
      while (!timers.empty()) timers.remove_earliest_timer();
    }
  }

  CallbackQueue posted;
  CallbackQueue deferred;
  TimerQueue timers;
  std::shared_ptr<spdlog::logger> logger;
  std::mt19937_64 random_engine = create_random_engine();
  bool is_stop_requested = false;
  std::atomic<bool> is_interrupted = false;
  SpinPolicy spin_policy;
  int expected_completion_count = 0;

 private:
  void wait_for_events() {
    if (!posted.empty() || !deferred.empty() || has_expired_timer()) {
      collect_events(0);
      return;
    }
    spin_then_block(
        spin_policy, get_spin_duration(), [this] { return collect_events(0) || has_expired_timer(); },
        [this] { block_until_event(); });
  }

  // Returns whether there was an event.
  bool collect_events(int timeout_ms) {
    const int count =
        ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), timeout_ms);
    SHOAL_CHECK(count >= 0 || errno == EINTR, "epoll_wait failed: errno={}", errno);
    for (int index = 0; index < count; ++index) {
      void* const source = events_[index].data.ptr;
      if (source == &wakeup_event_) {
        take_foreign_callbacks();
      } else if (signals_ && source == &signals_) {
        for (unsigned remaining = signals_->take_count(); remaining > 0; --remaining)
          posted.push([this] { on_termination_(); });
      } else if (source == &wakeup_timer_) {
        wakeup_time_ = MonotonicTime::max();
      } else {
        ready_watches_.emplace_back(static_cast<WatchState*>(source)->shared_from_this(),
                                    std::uint32_t{events_[index].events});
      }
    }
    // Raft's connections must not wait for a later iteration behind thousands of clients.
    if (std::cmp_equal(count, events_.size())) events_.resize(4 * events_.size());
    return count > 0;
  }

  void take_foreign_callbacks() {
    std::list<Callback> callbacks;
    {
      const std::scoped_lock lock(mutex_);
      callbacks.swap(foreign_callbacks_);
    }
    for (Callback& callback : callbacks) posted.push(std::move(callback));
  }

  [[nodiscard]] bool has_expired_timer() const {
    return timers.get_earliest_deadline() < read_monotonic_clock();
  }

  // Moving the kernel timer exits a virtual machine, so a loop that has input does not do it.
  void block_until_event() {
    if (timers.get_earliest_deadline() < wakeup_time_) {
      if (collect_events(0)) return;
      arm_wakeup_timer();
    }
    collect_events(-1);
  }

  // The kernel timer is only ever moved to an earlier time, so a cancelled timer costs at most one wakeup.
  void arm_wakeup_timer() {
    wakeup_time_ = timers.get_earliest_deadline();
    // A delay of 0 would disarm the timer.
    const Duration delay = std::max(wakeup_time_ - read_monotonic_clock(), Duration(1));
    const itimerspec setting{.it_value = {delay / 1s, (delay % 1s).count()}};
    SHOAL_CHECK(::timerfd_settime(wakeup_timer_.get(), 0, &setting, nullptr) == 0);
  }

  void run_expired_timers(MonotonicTime current_time) {
    while (timers.get_earliest_deadline() < current_time) timers.remove_earliest_timer()();
  }

  void run_posted_callbacks() {
    for (int count = 0; count < kMaxPostedGenerationCount && !posted.empty(); ++count)
      posted.run_generation();
  }

  FileDescriptor epoll_ = check_descriptor(::epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor wakeup_event_ = check_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  FileDescriptor wakeup_timer_ = check_descriptor(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
  std::vector<epoll_event> events_ = std::vector<epoll_event>(kInitialEventCapacity);
  std::vector<std::pair<std::shared_ptr<WatchState>, std::uint32_t>> ready_watches_;
  // Nothing allocates under it, because a failed allocation stops a library's thread without unwinding.
  std::mutex mutex_;
  std::list<Callback> foreign_callbacks_;
  MachineLoad machine_load_;
  MonotonicTime wakeup_time_ = MonotonicTime::max();
  std::optional<TerminationSignals> signals_;
  Callback on_termination_;
};

EpollEventLoop::EpollEventLoop(std::shared_ptr<spdlog::logger> logger)
    : implementation_(std::make_unique<Implementation>()) {
  implementation_->logger = logger ? std::move(logger) : spdlog::default_logger();
}

EpollEventLoop::~EpollEventLoop() { implementation_->discard_callbacks(); }

void EpollEventLoop::run() {
  while (!implementation_->is_stop_requested && !implementation_->is_interrupted)
    implementation_->run_iteration();
  implementation_->is_stop_requested = false;
}

void EpollEventLoop::run_until(const bool& is_finished) {
  while (!is_finished) implementation_->run_iteration();
}

void EpollEventLoop::stop() {
  post_from_other_thread([this] { implementation_->is_stop_requested = true; });
}

void EpollEventLoop::interrupt() {
  implementation_->is_interrupted = true;
  implementation_->wake();
}

void EpollEventLoop::post_from_other_thread(Callback callback) {
  implementation_->post_from_other_thread(std::move(callback));
}

std::unique_ptr<DescriptorWatch> EpollEventLoop::watch_descriptor(int descriptor, Callback on_readable) {
  return implementation_->watch_descriptor(descriptor, std::move(on_readable));
}

void EpollEventLoop::set_termination_handler(Callback callback) {
  implementation_->set_termination_handler(std::move(callback));
}

void EpollEventLoop::set_spin_options(SpinOptions options) {
  implementation_->spin_policy = SpinPolicy(options);
}

void EpollEventLoop::add_expected_completions(int count) {
  implementation_->expected_completion_count += count;
}

Duration EpollEventLoop::get_wait_time() const { return implementation_->spin_policy.get_total_wait(); }

MonotonicTime EpollEventLoop::now() const { return read_monotonic_clock(); }

std::uint64_t EpollEventLoop::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::uint64_t EpollEventLoop::generate_random() { return implementation_->random_engine(); }

spdlog::logger& EpollEventLoop::get_logger() { return *implementation_->logger; }

void EpollEventLoop::post(Callback callback) { implementation_->posted.push(std::move(callback)); }

void EpollEventLoop::defer(Callback callback) { implementation_->deferred.push(std::move(callback)); }

TimerId EpollEventLoop::start_timer(Duration delay, Callback callback) {
  return implementation_->timers.add_timer(compute_deadline(now(), delay), std::move(callback));
}

void EpollEventLoop::cancel_timer(TimerId timer_id) { implementation_->timers.remove_timer(timer_id); }

}  // namespace shoal
