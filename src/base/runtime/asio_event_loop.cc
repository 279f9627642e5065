// Asio handlers only record events. The loop dispatches them after io_context::poll has returned, which is
// what bounds an iteration and gives defer() its meaning.
#include "base/runtime/asio_event_loop.h"

#include <spdlog/spdlog.h>
#include <sys/timerfd.h>

#include <array>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <random>
#include <system_error>
#include <vector>

#include "base/common/check.h"
#include "base/runtime/machine_load.h"
#include "base/runtime/monotonic_clock.h"
#include "base/runtime/timer_queue.h"

namespace shoal {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

// A callback that posts or defers another starts a new generation. These limits return the loop to its input.
constexpr int kMaxPostedGenerationCount = 32;
constexpr int kMaxDeferredGenerationCount = 4;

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

struct EventQueues {
  CallbackQueue ready;     // Descriptor callbacks.
  CallbackQueue rearming;  // Runs last, so that epoll_ctl does not delay output.
  CallbackQueue posted;
  CallbackQueue deferred;
};

// Shared with pending Asio handlers and queued events, which may outlive the DescriptorWatch.
class WatchState : public std::enable_shared_from_this<WatchState> {
 public:
  WatchState(asio::io_context& context, EventQueues& queues, int descriptor, Callback on_readable)
      : queues_(queues),
        descriptor_(std::in_place, context, descriptor),
        on_readable_(std::move(on_readable)) {}

  void set_read_enabled(bool enabled) {
    is_read_enabled_ = enabled;
    if (!is_read_pending_) arm_read();
  }

  void wait_writable(Callback callback) {
    if (std::exchange(on_writable_, std::move(callback))) return;
    descriptor_->async_wait(Descriptor::wait_write, [self = shared_from_this()](error_code) {
      self->queues_.ready.push([self] {
        if (self->descriptor_) std::exchange(self->on_writable_, nullptr)();
      });
    });
  }

  void close() {
    is_read_enabled_ = false;
    descriptor_->release();
    descriptor_.reset();
  }

 private:
  // Each async_wait makes the kernel check readiness again, so the watch is level-triggered.
  void arm_read() {
    is_read_pending_ = is_read_enabled_;
    if (!is_read_enabled_) return;
    descriptor_->async_wait(Descriptor::wait_read, [self = shared_from_this()](error_code) {
      self->queues_.ready.push([self] {
        if (self->is_read_enabled_) self->on_readable_();
      });
      self->queues_.rearming.push([self] { self->arm_read(); });
    });
  }

  EventQueues& queues_;
  std::optional<Descriptor> descriptor_;
  Callback on_readable_;
  Callback on_writable_;
  bool is_read_enabled_ = false;
  bool is_read_pending_ = false;  // From async_wait until the event has been dispatched.
};

class AsioDescriptorWatch final : public DescriptorWatch {
 public:
  explicit AsioDescriptorWatch(std::shared_ptr<WatchState> state) : state_(std::move(state)) {
    state_->set_read_enabled(true);
  }
  ~AsioDescriptorWatch() override { state_->close(); }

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

class AsioEventLoop::Implementation {
 public:
  Implementation() {
    const int descriptor = ::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC);
    if (descriptor < 0) throw boost::system::system_error(errno, boost::system::generic_category());
    wakeup_timer_.assign(descriptor);
  }

  void run_iteration() {
    wait_for_events();
    // Read before any callback, so that a timer which this iteration starts runs after its output.
    const MonotonicTime start_time = read_monotonic_clock();
    queues.ready.run_generation();
    run_expired_timers(start_time);
    run_posted_callbacks();
    for (int count = 0; count < kMaxDeferredGenerationCount && !queues.deferred.empty(); ++count) {
      queues.deferred.run_generation();
      run_posted_callbacks();
    }
    queues.rearming.run_generation();
  }

  Duration get_spin_duration() {
    const MonotonicTime time = read_monotonic_clock();
    const Duration duration = spin_policy.get_spin_duration(time, expected_completion_count > 0);
    return duration > 0s && machine_load_.has_spare_core(time) ? duration : 0s;
  }

  void set_termination_handler(Callback callback) {
    on_termination_ = std::move(callback);
    if (signals_) return;
    signals_.emplace(context, SIGTERM, SIGINT);
    wait_for_signal();
  }

  // The destructor of a callback may schedule or cancel others.
  void discard_callbacks() {
    signals_.reset();
    context.poll();
    while (!queues.posted.empty() || !queues.deferred.empty() || !timers.empty()) {
      queues.posted.discard_generation();
      queues.deferred.discard_generation();
      while (!timers.empty()) timers.remove_earliest_timer();
    }
  }

  EventQueues queues;
  TimerQueue timers;
  std::shared_ptr<spdlog::logger> logger;
  std::mt19937_64 random_engine = create_random_engine();
  bool is_stop_requested = false;
  std::atomic<bool> is_interrupted = false;
  SpinPolicy spin_policy;
  int expected_completion_count = 0;
  asio::io_context context{1};

 private:
  void wait_for_events() {
    if (queues.posted.empty() && queues.deferred.empty() && !has_expired_timer()) {
      spin_then_block(
          spin_policy, get_spin_duration(), [this] { return context.poll() > 0 || has_expired_timer(); },
          [this] { block_until_event(); });
    }
    context.poll();
  }

  [[nodiscard]] bool has_expired_timer() const {
    return timers.get_earliest_deadline() < read_monotonic_clock();
  }

  // Moving the kernel timer exits a virtual machine, so a loop that has input does not do it.
  void block_until_event() {
    if (timers.get_earliest_deadline() < wakeup_time_) {
      if (context.poll() > 0) return;
      arm_wakeup_timer();
    }
    context.run_one();
  }

  // The kernel timer is only ever moved to an earlier time, so a cancelled timer costs at most one wakeup.
  // Asio's timers ignore a failure of timerfd_settime, and then never fire (journal/lost-timer.md).
  void arm_wakeup_timer() {
    const bool is_wait_pending = wakeup_time_ != MonotonicTime::max();
    wakeup_time_ = timers.get_earliest_deadline();
    // A delay of 0 would disarm the timer.
    const Duration delay = std::max(wakeup_time_ - read_monotonic_clock(), Duration(1));
    const itimerspec setting{.it_value = {delay / 1s, (delay % 1s).count()}};
    // This also clears an earlier expiration, so the descriptor is never read.
    SHOAL_CHECK(::timerfd_settime(wakeup_timer_.native_handle(), 0, &setting, nullptr) == 0);
    if (is_wait_pending) return;
    wakeup_timer_.async_wait(Descriptor::wait_read,
                             [this](error_code) { wakeup_time_ = MonotonicTime::max(); });
  }

  void run_expired_timers(MonotonicTime current_time) {
    while (timers.get_earliest_deadline() < current_time) timers.remove_earliest_timer()();
  }

  void run_posted_callbacks() {
    for (int count = 0; count < kMaxPostedGenerationCount && !queues.posted.empty(); ++count) {
      queues.posted.run_generation();
    }
  }

  void wait_for_signal() {
    signals_->async_wait([this](error_code error, int /*signal_number*/) {
      if (error || !signals_) return;
      queues.posted.push([this] { on_termination_(); });
      wait_for_signal();
    });
  }

  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context.get_executor()};
  MachineLoad machine_load_;
  Descriptor wakeup_timer_{context};
  MonotonicTime wakeup_time_ = MonotonicTime::max();
  std::optional<asio::signal_set> signals_;
  Callback on_termination_;
};

AsioEventLoop::AsioEventLoop(std::shared_ptr<spdlog::logger> logger) {
  try {
    implementation_ = std::make_unique<Implementation>();
  } catch (const boost::system::system_error& error) {
    throw std::system_error(error.code().value(), std::generic_category(), "cannot create an event loop");
  }
  implementation_->logger = logger ? std::move(logger) : spdlog::default_logger();
}

AsioEventLoop::~AsioEventLoop() { implementation_->discard_callbacks(); }

void AsioEventLoop::run() {
  while (!implementation_->is_stop_requested && !implementation_->is_interrupted)
    implementation_->run_iteration();
  implementation_->is_stop_requested = false;
}

void AsioEventLoop::run_until(const bool& is_finished) {
  while (!is_finished) implementation_->run_iteration();
}

void AsioEventLoop::stop() {
  post_from_other_thread([this] { implementation_->is_stop_requested = true; });
}

void AsioEventLoop::interrupt() {
  implementation_->is_interrupted = true;
  implementation_->context.stop();
}

void AsioEventLoop::post_from_other_thread(Callback callback) {
  asio::post(implementation_->context,
             [this, callback = std::move(callback)]() mutable { post(std::move(callback)); });
}

std::unique_ptr<DescriptorWatch> AsioEventLoop::watch_descriptor(int descriptor, Callback on_readable) {
  return std::make_unique<AsioDescriptorWatch>(std::make_shared<WatchState>(
      implementation_->context, implementation_->queues, descriptor, std::move(on_readable)));
}

void AsioEventLoop::set_termination_handler(Callback callback) {
  implementation_->set_termination_handler(std::move(callback));
}

void AsioEventLoop::set_spin_options(SpinOptions options) {
  implementation_->spin_policy = SpinPolicy(options);
}

void AsioEventLoop::add_expected_completions(int count) {
  implementation_->expected_completion_count += count;
}

Duration AsioEventLoop::get_wait_time() const { return implementation_->spin_policy.get_total_wait(); }

MonotonicTime AsioEventLoop::now() const { return read_monotonic_clock(); }

std::uint64_t AsioEventLoop::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::uint64_t AsioEventLoop::generate_random() { return implementation_->random_engine(); }

spdlog::logger& AsioEventLoop::get_logger() { return *implementation_->logger; }

void AsioEventLoop::post(Callback callback) { implementation_->queues.posted.push(std::move(callback)); }

void AsioEventLoop::defer(Callback callback) { implementation_->queues.deferred.push(std::move(callback)); }

TimerId AsioEventLoop::start_timer(Duration delay, Callback callback) {
  return implementation_->timers.add_timer(compute_deadline(now(), delay), std::move(callback));
}

void AsioEventLoop::cancel_timer(TimerId timer_id) { implementation_->timers.remove_timer(timer_id); }

}  // namespace shoal
