// Follows the recorded moves through their sources' replies, decides which to cancel, and limits the next
// move to the same destination. It is not replicated: a new configuration leader observes the failures again.
#pragma once

#include <map>
#include <optional>

#include "base/runtime/event_loop.h"
#include "control/config/configuration.h"

namespace shoal {

class MoveMonitor {
 public:
  // A move whose batches have failed for `failure_timeout` is cancelled.
  MoveMonitor(const EventLoop& loop, const Configuration& configuration, Duration failure_timeout)
      : loop_(loop), configuration_(configuration), failure_timeout_(failure_timeout) {}

  void record_status(const pb::Move& move, const pb::MoveStatus& status);
  // Returns `move`, with a cancellation if it must not continue.
  [[nodiscard]] pb::Move make_order(pb::Move move) const;
  // Returns the most slots that a new move to `destination_id` may have: 0 shortly after a cancellation.
  [[nodiscard]] std::uint32_t get_max_slot_count(SetId destination_id) const;
  // Call when no move is recorded or planned.
  void clear_failures() { failures_.clear(); }

  [[nodiscard]] pb::MoveProgress get_progress(const pb::Move& move) const;
  void add_warnings(pb::ClusterStatus& status) const;

 private:
  struct Observation {
    std::uint64_t epoch = 0;
    std::uint64_t revival_version = 0;  // Of the source.
    std::uint64_t copied_bytes = 0;
    std::string error;
    std::optional<MonotonicTime> failing_since;
    std::optional<MonotonicTime> handed_off_since;
    bool must_cancel = false;
  };
  // The effect of the cancelled moves to one destination.
  struct Failure {
    std::uint32_t max_slot_count = kSlotCount;
    Duration retry_delay{0};
    MonotonicTime retry_time;
    std::optional<pb::Move> cancelled_move;  // Absent once a later move has succeeded.
  };

  [[nodiscard]] Observation get_observation(const pb::Move& move) const;
  void record_cancellation(const pb::Move& move);

  const EventLoop& loop_;
  const Configuration& configuration_;
  Duration failure_timeout_;
  std::map<SetId, Observation> observations_;  // By source.
  std::map<SetId, Failure> failures_;          // By destination.
};

}  // namespace shoal
