#include "simulator/simulated_event_loop.h"

namespace shoal::simulator {
namespace {

constexpr Duration kWallTimeAtStart = 1'800'000'000s;
// Input that arrives during the wakeup latency is handled as one batch.
constexpr Duration kMaxWakeupLatency = 30us;
constexpr Duration kMaxTimerDelay = 24h * 365;
constexpr int kMaxCallbacksPerWakeup = 10'000'000;

}  // namespace

SimulatedEventLoop::SimulatedEventLoop(Scheduler& scheduler, const std::string& name, int clock_drift_ppm)
    : scheduler_(scheduler),
      logger_(scheduler.create_logger(name)),
      clock_rate_(1 + clock_drift_ppm * 1e-6),
      clock_origin_(scheduler.get_random().generate_duration(1s, 1000h)) {
  SHOAL_CHECK(std::abs(clock_drift_ppm) <= kMaxClockDriftPpm, "clock_drift_ppm={}", clock_drift_ppm);
}

MonotonicTime SimulatedEventLoop::now() const {
  return MonotonicTime(clock_origin_ + std::chrono::duration_cast<Duration>(scheduler_.now() * clock_rate_));
}

std::uint64_t SimulatedEventLoop::get_wall_time_ns() const {
  return (kWallTimeAtStart + scheduler_.now() + wall_clock_offset_).count();
}

void SimulatedEventLoop::post(Callback callback) {
  if (is_stopped_) return;
  posted_.push_back(std::move(callback));
  request_wakeup();
}

void SimulatedEventLoop::defer(Callback callback) {
  if (is_stopped_) return;
  deferred_.push_back(std::move(callback));
  request_wakeup();
}

TimerId SimulatedEventLoop::start_timer(Duration delay, Callback callback) {
  const TimerId timer_id = ++last_timer_id_;
  if (is_stopped_) return timer_id;
  const auto virtual_delay = std::chrono::ceil<Duration>(std::min(delay, kMaxTimerDelay) / clock_rate_);
  const EventId event_id = scheduler_.schedule(
      virtual_delay, [this, timer_id] { post([this, timer_id] { run_timer(timer_id); }); });
  timers_.emplace(timer_id, PendingTimer{event_id, std::move(callback)});
  return timer_id;
}

void SimulatedEventLoop::cancel_timer(TimerId timer_id) {
  if (const auto node = timers_.extract(timer_id)) scheduler_.cancel(node.mapped().event_id);
}

void SimulatedEventLoop::run_timer(TimerId timer_id) {
  if (auto node = timers_.extract(timer_id)) node.mapped().callback();
}

void SimulatedEventLoop::resume() {
  is_paused_ = false;
  request_wakeup();
}

void SimulatedEventLoop::destroy_callbacks() {
  SHOAL_CHECK(is_stopped_);
  // The destructor of a callback may call cancel_timer.
  std::exchange(timers_, {});
  std::exchange(posted_, {});
  std::exchange(deferred_, {});
}

void SimulatedEventLoop::request_wakeup() {
  if (is_paused_ || std::exchange(is_wakeup_pending_, true)) return;
  const Duration latency = scheduler_.get_random().generate_duration(1us, kMaxWakeupLatency);
  scheduler_.schedule(latency, [this] { run_callbacks(); });
}

void SimulatedEventLoop::run_callbacks() {
  for (int callback_count = 0; !is_paused_ && !is_stopped_; ++callback_count) {
    SHOAL_CHECK(callback_count < kMaxCallbacksPerWakeup, "livelock in {}", logger_.name());
    std::deque<Callback>& queue = posted_.empty() ? deferred_ : posted_;
    if (queue.empty()) break;
    Callback callback = std::move(queue.front());
    queue.pop_front();
    callback();
  }
  is_wakeup_pending_ = false;
}

}  // namespace shoal::simulator
