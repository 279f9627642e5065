// Measures this replica's load in windows of about a second, from samples taken at heartbeats.
#pragma once

#include <optional>
#include <vector>

#include "raft/entries.h"
#include "raft/replica_options.h"

namespace shoal::raft {

class LoadMeter {
 public:
  LoadMeter(EventLoop& loop, const ReplicaOptions& options) : loop_(loop), options_(options) {}

  // Returns true if the sample completes a window.
  bool add_sample();
  void restart_window() { probe_times_.clear(); }

  // Of the last complete window.
  [[nodiscard]] const wire::Load& get_measured_load() const { return load_; }
  // A follower has little work, so it may measure faster than it did as a leader. For 5 minutes, the reported
  // unit_work_ns is at least that of the last window, so that the leadership does not oscillate.
  void retain_measured_load();
  // Returns nothing unless a window has ended recently.
  [[nodiscard]] std::optional<wire::Load> get_reported_load() const;

 private:
  void finish_window(const LoopUsage& usage);

  EventLoop& loop_;
  const ReplicaOptions& options_;
  MonotonicTime start_time_;
  LoopUsage start_usage_;
  MonotonicTime sample_time_;
  std::vector<Duration> probe_times_;  // Of the current window; empty before its first sample.
  wire::Load load_;
  MonotonicTime load_expiry_ = MonotonicTime::min();
  std::int64_t retained_unit_work_ns_ = 0;
  MonotonicTime retention_expiry_ = MonotonicTime::min();
};

}  // namespace shoal::raft
