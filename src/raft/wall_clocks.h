// The wall time on which the members of a group agree. It does no I/O, and decides nothing about safety.
// Invariant: if one of three members has a wrong clock, the result lies between the two other clocks, give or
// take the round trip of their replies. Of two clocks, the one that is closer to a reference time is chosen.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/common/units.h"

namespace shoal::raft {

// Wall times are durations since the Unix epoch.
class WallClocks {
 public:
  // The clock of `member_id` showed `wall_time` at some moment from `send_time` to `receive_time`.
  struct Sample {
    std::uint64_t member_id = 0;
    Duration wall_time{};
    MonotonicTime send_time;
    MonotonicTime receive_time;
  };

  void add_sample(const Sample& sample);
  // `wall_time` is an agreed time from elsewhere. It may have been delayed, so it is never the result itself.
  void set_reference(Duration wall_time, MonotonicTime now) {
    reference_ = wall_time - now.time_since_epoch();
  }
  // The result becomes the reference.
  Duration get_agreed_time(Duration own_wall_time, MonotonicTime now);

 private:
  absl::InlinedVector<Sample, 4> samples_;  // At most one for each member.
  Duration reference_{};                    // A wall time less the monotonic time at which it was current.
};

}  // namespace shoal::raft
