#include "raft/load_meter.h"

#include <algorithm>

namespace shoal::raft {
namespace {

constexpr Duration kWindowDuration = 900ms;
constexpr Duration kMinSampleInterval = 50ms;
constexpr Duration kMaxLoadAge = 3s;
constexpr Duration kRetentionDuration = 5min;

}  // namespace

bool LoadMeter::add_sample() {
  const MonotonicTime now = loop_.now();
  if (!options_.sample_loop_usage || (!probe_times_.empty() && now - sample_time_ < kMinSampleInterval))
    return false;
  if (now - std::exchange(sample_time_, now) > kWindowDuration) restart_window();
  const LoopUsage usage = options_.sample_loop_usage();
  const bool is_complete = !probe_times_.empty() && now - start_time_ >= kWindowDuration;
  if (is_complete) finish_window(usage);
  if (probe_times_.empty()) {
    start_time_ = now;
    start_usage_ = usage;
  }
  probe_times_.push_back(usage.probe_time);
  return is_complete;
}

// The median probe shows the speed of the core. Busy time beyond the CPU time shows how long the thread was
// without one: preempted, throttled, its virtual CPU stolen, or blocked.
void LoadMeter::finish_window(const LoopUsage& usage) {
  const Duration elapsed_time = sample_time_ - start_time_;
  const Duration busy_time =
      std::max(elapsed_time - (usage.wait_time - start_usage_.wait_time), Duration::zero());
  const Duration cpu_time = std::max<Duration>(usage.cpu_time - start_usage_.cpu_time, 1ms);
  const std::int64_t slowdown_percent = std::max<std::int64_t>(100 * busy_time / cpu_time, 100);
  std::ranges::sort(probe_times_);
  load_.set_busy_percent(100 * busy_time / elapsed_time);
  load_.set_unit_work_ns(probe_times_[probe_times_.size() / 2].count() * slowdown_percent / 100);
  load_expiry_ = sample_time_ + kMaxLoadAge;
  restart_window();
}

void LoadMeter::retain_measured_load() {
  retained_unit_work_ns_ = load_.unit_work_ns();
  retention_expiry_ = loop_.now() + kRetentionDuration;
}

std::optional<wire::Load> LoadMeter::get_reported_load() const {
  if (loop_.now() >= load_expiry_) return std::nullopt;
  wire::Load load = load_;
  if (loop_.now() < retention_expiry_)
    load.set_unit_work_ns(std::max(load.unit_work_ns(), retained_unit_work_ns_));
  return load;
}

}  // namespace shoal::raft
