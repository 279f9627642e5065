#include "raft/wall_clocks.h"

#include <algorithm>

namespace shoal::raft {
namespace {

// A member's sample is dropped once another member has replied this much later. The latest never expires.
constexpr Duration kMaxSampleAge = 2s;

struct TimeRange {
  Duration earliest;
  Duration latest;

  [[nodiscard]] Duration get_length() const { return latest - earliest; }
};

// Returns what the clock of `sample` may show at `now`.
TimeRange extrapolate_sample(const WallClocks::Sample& sample, MonotonicTime now) {
  return {sample.wall_time + (now - sample.receive_time) / 100 * (100 - kMaxClockRateErrorPercent),
          sample.wall_time + (now - sample.send_time) / 100 * (100 + kMaxClockRateErrorPercent)};
}

}  // namespace

void WallClocks::add_sample(const Sample& sample) {
  const MonotonicTime now = sample.receive_time;
  const auto previous = std::ranges::find(samples_, sample.member_id, &Sample::member_id);
  if (previous == samples_.end()) {
    samples_.push_back(sample);
  } else if (extrapolate_sample(sample, now).get_length() <=
             extrapolate_sample(*previous, now).get_length()) {
    *previous = sample;
  } else {
    return;
  }
  const auto expired = std::ranges::remove_if(
      samples_, [now](const Sample& other) { return now - other.receive_time > kMaxSampleAge; });
  samples_.erase(expired.begin(), expired.end());
}

Duration WallClocks::get_agreed_time(Duration own_wall_time, MonotonicTime now) {
  absl::InlinedVector<Duration, 5> times{own_wall_time};
  for (const Sample& sample : samples_) {
    const TimeRange range = extrapolate_sample(sample, now);
    times.push_back(std::clamp(own_wall_time, range.earliest, range.latest));
  }
  std::ranges::sort(times);
  const Duration lower_median = times[(times.size() - 1) / 2];
  const Duration upper_median = times[times.size() / 2];
  const Duration reference_time = reference_ + now.time_since_epoch();
  const Duration result =
      reference_time - lower_median < upper_median - reference_time ? lower_median : upper_median;
  set_reference(result, now);
  return result;
}

}  // namespace shoal::raft
