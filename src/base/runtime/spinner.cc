#include "base/runtime/spinner.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/runtime/monotonic_clock.h"

namespace shoal {
namespace {

// A yield that takes this long has run another thread. A blocked thread would have preempted that one.
constexpr Duration kContentionThreshold = 300us;
constexpr Duration kMinPause = 1ms;
constexpr Duration kMaxPause = 1s;
constexpr int kAveragedSampleCount = 32;
// Lets a burst that follows a long idle period start spinning within about a hundred events.
constexpr Duration kMaxSample = 20ms;
// Relative to SpinOptions::max_duration.
constexpr int kMaxMeanWaitFactor = 2;
constexpr int kShortSpinDivisor = 4;
// A long spin must catch this share of the events that a short one misses.
constexpr double kMinLongSpinHitRate = 0.35;

void add_sample(Duration& mean, Duration sample) {
  mean = std::min(mean + (std::min(sample, kMaxSample) - mean) / kAveragedSampleCount, kMaxSample);
}

// Yields between polls, because the kernel often wakes a thread on the core of its waker.
bool poll_until_timeout(SpinPolicy& policy, MonotonicTime start_time, Duration timeout,
                        absl::FunctionRef<bool()> poll) {
  for (MonotonicTime time = start_time; time - start_time < timeout;) {
    if (poll()) return true;
    std::this_thread::yield();
    const MonotonicTime previous_time = std::exchange(time, read_monotonic_clock());
    if (time - previous_time >= kContentionThreshold) {
      policy.record_contention(previous_time, time);
      break;
    }
  }
  return false;
}

}  // namespace

Duration SpinPolicy::get_spin_duration(MonotonicTime time, bool is_completion_expected) const {
  if (mean_work_ > options_.max_mean_work || time < resume_time_) return 0s;
  if (is_completion_expected) return std::max(options_.max_duration, options_.max_write_duration);
  if (mean_wait_ > kMaxMeanWaitFactor * options_.max_duration) return 0s;
  return long_spin_hit_rate_ >= kMinLongSpinHitRate ? options_.max_duration : get_short_spin_duration();
}

void SpinPolicy::record_wait(MonotonicTime start_time, MonotonicTime end_time) {
  const Duration wait_duration = end_time - start_time;
  total_wait_ += wait_duration;
  add_sample(mean_work_, start_time - std::exchange(wait_end_time_, end_time));
  add_sample(mean_wait_, wait_duration);
  if (wait_duration <= get_short_spin_duration()) return;
  const double hit_count = wait_duration <= options_.max_duration ? 1 : 0;
  long_spin_hit_rate_ += (hit_count - long_spin_hit_rate_) / kAveragedSampleCount;
}

Duration SpinPolicy::get_short_spin_duration() const { return options_.max_duration / kShortSpinDivisor; }

// The pause doubles while contention takes more than a tenth of the time after it.
void SpinPolicy::record_contention(MonotonicTime start_time, MonotonicTime end_time) {
  const bool is_recurring = end_time - resume_time_ < 10 * (end_time - start_time);
  pause_duration_ =
      std::clamp(is_recurring ? 2 * pause_duration_ : pause_duration_ / 4, kMinPause, kMaxPause);
  resume_time_ = end_time + pause_duration_;
}

void spin_then_block(SpinPolicy& policy, Duration spin_duration, absl::FunctionRef<bool()> poll,
                     absl::FunctionRef<void()> block) {
  const MonotonicTime start_time = read_monotonic_clock();
  if (!poll_until_timeout(policy, start_time, spin_duration, poll)) block();
  policy.record_wait(start_time, read_monotonic_clock());
}

}  // namespace shoal
