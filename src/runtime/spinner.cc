#include "runtime/spinner.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace shoal {
namespace {

// A yield that takes this long has run another thread. A blocked thread would have preempted that one.
constexpr Duration kContentionThreshold = 300us;
constexpr Duration kMinPause = 1ms;
constexpr Duration kMaxPause = 1s;
constexpr int kAveragedSampleCount = 32;
// Lets a burst that follows a long idle period start spinning within about a hundred events.
constexpr Duration kMaxSample = 20ms;

MonotonicTime get_time() { return std::chrono::steady_clock::now(); }

void add_sample(Duration& mean, Duration sample) {
  mean = std::min(mean + (std::min(sample, kMaxSample) - mean) / kAveragedSampleCount, kMaxSample);
}

}  // namespace

Duration Spinner::get_spin_duration() const {
  const bool is_active = mean_wait_ <= 3 * options_.max_duration;
  const bool is_mostly_idle = 100 * mean_work_ <= options_.max_busy_percent * (mean_work_ + mean_wait_);
  return is_active && is_mostly_idle ? options_.max_duration : 0s;
}

void Spinner::wait(absl::FunctionRef<bool()> poll, absl::FunctionRef<void()> block) {
  const MonotonicTime start_time = get_time();
  add_sample(mean_work_, start_time - wait_end_time_);
  if (!spin(get_spin_duration(), poll)) block();
  wait_end_time_ = get_time();
  add_sample(mean_wait_, wait_end_time_ - start_time);
}

bool Spinner::spin(Duration timeout, absl::FunctionRef<bool()> poll) {
  if (timeout == 0s) return false;
  const MonotonicTime start_time = get_time();
  if (start_time < resume_time_) return false;
  for (MonotonicTime time = start_time; !poll();) {
    if (time - start_time >= timeout) return false;
    std::this_thread::yield();
    const MonotonicTime previous_time = std::exchange(time, get_time());
    if (time - previous_time >= kContentionThreshold) {
      // The pause doubles while contention takes more than a tenth of the time after it.
      const bool is_recurring = time - resume_time_ < 10 * (time - previous_time);
      pause_duration_ =
          std::clamp(is_recurring ? 2 * pause_duration_ : pause_duration_ / 4, kMinPause, kMaxPause);
      resume_time_ = time + pause_duration_;
      return false;
    }
  }
  return true;
}

}  // namespace shoal
