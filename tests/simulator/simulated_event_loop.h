// The event loop of one simulated process. Its monotonic clock has a random origin and a constant rate.
// It must outlive the scheduler's last event.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <string>
#include <vector>

#include "base/runtime/event_loop.h"
#include "simulator/scheduler.h"

namespace shoal::simulator {

// Two clocks within this drift of virtual time differ by less than kMaxClockRateErrorPercent.
constexpr int kMaxClockDriftPpm = kMaxClockRateErrorPercent * 4700;

class SimulatedEventLoop final : public EventLoop {
 public:
  SimulatedEventLoop(Scheduler& scheduler, const std::string& name, int clock_drift_ppm);

  [[nodiscard]] MonotonicTime now() const override;
  [[nodiscard]] std::uint64_t get_wall_time_ns() const override;
  std::uint64_t generate_random() override { return scheduler_.get_random().generate(); }
  spdlog::logger& get_logger() override { return logger_; }
  void post(Callback callback) override;
  void defer(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer_id) override;

  // While paused, the clock advances and callbacks accumulate.
  void pause() { is_paused_ = true; }
  void resume();
  // Sets the difference between the wall clock and the true time.
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

  // No callback runs after this call, which a callback may make.
  void stop() { is_stopped_ = true; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  // Requires a stopped loop.
  void destroy_callbacks();

 private:
  struct PendingTimer {
    EventId event_id;
    Callback callback;
  };

  void request_wakeup();
  void run_callbacks();
  void run_timer(TimerId timer_id);

  Scheduler& scheduler_;
  spdlog::logger logger_;
  double clock_rate_;
  Duration clock_origin_;
  Duration wall_clock_offset_{0};
  bool is_paused_ = false;
  bool is_stopped_ = false;
  bool is_wakeup_pending_ = false;
  TimerId last_timer_id_ = 0;
  absl::btree_map<TimerId, PendingTimer> timers_;
  std::deque<Callback> posted_;
  std::deque<Callback> deferred_;
};

}  // namespace shoal::simulator
