// Tells a log that has stopped committing from one that is only slow. It times one entry after another.
// The stall threshold follows the recent latencies, so that callers which avoid a stalled group cannot starve
// one whose commits are all slow.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/common/units.h"
#include "proto/raft.pb.h"

namespace shoal::raft {

class CommitMeter {
 public:
  // The entries up to `index` have been released to the disk and the followers.
  void record_release(std::uint64_t index, MonotonicTime now) {
    released_index_ = index;
    if (!sample_ && index > commit_index_) sample_ = {index, now};
  }

  void record_commit(std::uint64_t index, MonotonicTime now) {
    commit_index_ = std::max(commit_index_, index);
    if (!sample_ || index < sample_->index) return;
    const Duration latency = now - sample_->start_time;
    stall_threshold_ = std::clamp(std::max(kLatencyFactor * latency, stall_threshold_ / 2),
                                  kMinStallThreshold, kMaxStallThreshold);
    sample_.reset();
    record_release(released_index_, now);
  }

  [[nodiscard]] pb::CommitState get_state(MonotonicTime now) const {
    const Duration age = sample_ ? now - sample_->start_time : Duration::zero();
    if (age >= stall_threshold_) return pb::COMMIT_STATE_STALLED;
    return age >= kDelayThreshold ? pb::COMMIT_STATE_DELAYED : pb::COMMIT_STATE_NORMAL;
  }

 private:
  struct Sample {
    std::uint64_t index;
    MonotonicTime start_time;
  };

  // Below the first timeout of a widening, so that its second attempt waits.
  static constexpr Duration kDelayThreshold = 100ms;
  static constexpr Duration kMinStallThreshold = 300ms;
  static constexpr Duration kMaxStallThreshold = 10s;
  static constexpr int kLatencyFactor = 4;

  std::uint64_t released_index_ = 0;
  std::uint64_t commit_index_ = 0;
  std::optional<Sample> sample_;
  Duration stall_threshold_ = kMinStallThreshold;
};

}  // namespace shoal::raft
