// Remembers that this replica has handed over because it was slow. As a follower it may not show the fault:
// it has no clients, and less traffic.
#pragma once

#include <algorithm>

#include "base/common/units.h"
#include "proto/raft.pb.h"

namespace shoal::raft {

// A member counts as slow for this long after the last evidence.
constexpr Duration kSlowStatusDuration = 20s;

class SlowHistory {
 public:
  // A member that was slow from the start of its term counts as slow for twice as long as the last time. So
  // a fault that follows the leadership causes ever fewer handovers.
  void record_handover(pb::SlowCause cause, Duration healthy_duration, MonotonicTime now) {
    status_duration_ = healthy_duration < kMinHealthyDuration
                           ? std::min(2 * status_duration_, kRetentionDuration)
                           : kSlowStatusDuration;
    cause_ = cause;
    handover_time_ = now;
  }

  [[nodiscard]] pb::SlowCause get_cause(MonotonicTime now) const {
    return now < handover_time_ + status_duration_ ? cause_ : pb::SLOW_CAUSE_NONE;
  }
  [[nodiscard]] bool has_recent_handover(MonotonicTime now) const {
    return now < handover_time_ + kRetentionDuration;
  }

 private:
  static constexpr Duration kMinHealthyDuration = 5s;
  static constexpr Duration kRetentionDuration = 15min;

  pb::SlowCause cause_ = pb::SLOW_CAUSE_NONE;
  MonotonicTime handover_time_ = MonotonicTime::min();
  Duration status_duration_ = kSlowStatusDuration;
};

}  // namespace shoal::raft
