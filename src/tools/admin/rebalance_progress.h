// Estimates the rate and the remaining time of a rebalance from successive statuses.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/common/units.h"
#include "proto/config.pb.h"

namespace shoal {

class RebalanceProgress {
 public:
  void add_sample(MonotonicTime time, const pb::ClusterStatus& status);

  // Both require a sample, and cover the last minute.
  [[nodiscard]] std::uint64_t get_bytes_per_second() const;
  // Absent if nothing has moved, and while is_blocked.
  [[nodiscard]] std::optional<Duration> estimate_remaining_time() const;
  // True if slots remain, and for more than a second no move has been working or has finished.
  [[nodiscard]] bool is_blocked() const;

 private:
  struct Sample {
    MonotonicTime time;
    std::uint64_t copied_bytes = 0;  // Since the first sample.
    std::uint64_t remaining_bytes = 0;
    std::uint32_t remaining_slot_count = 0;
  };

  std::deque<Sample> samples_;
  MonotonicTime last_progress_time_;
  google::protobuf::RepeatedPtrField<pb::MoveProgress> previous_moves_;
};

// Returns what `status` shows that can block a rebalance.
std::vector<std::string> list_rebalance_blockers(const pb::ClusterStatus& status);

}  // namespace shoal
