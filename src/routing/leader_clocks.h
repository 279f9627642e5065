// Converts a time on this process's clock to one on a leader's, from the times in that leader's replies.
// See server/admission/request_deadlines.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/common/units.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

class LeaderClocks {
 public:
  void record_reply(SetId set_id, const pb::LeaderTime& time, MonotonicTime received_at) {
    samples_[set_id] = {time.leader_id(), Duration(time.time_ns()), received_at};
    wall_time_offset_ = Duration(time.agreed_time()) - received_at.time_since_epoch();
  }

  // Extrapolates the wall time in the latest reply to `time`.
  [[nodiscard]] Duration estimate_wall_time(MonotonicTime time) const {
    return time.time_since_epoch() + wall_time_offset_;
  }

  [[nodiscard]] bool has_reply_since(SetId set_id, MonotonicTime time) const {
    const auto sample = samples_.find(set_id);
    return sample != samples_.end() && sample->second.received_at >= time;
  }

  // Sets `result` to a time that the leader's clock reaches no later than this process's reaches `time`.
  void convert_time(SetId set_id, MonotonicTime time, pb::LeaderTime& result) {
    const Sample& sample = samples_[set_id];
    const Duration min_elapsed = (time - sample.received_at) / 100 * (100 - 2 * kMaxClockRateErrorPercent);
    result.set_leader_id(sample.leader_id);
    result.set_time_ns((sample.leader_time + min_elapsed).count());
  }

  // Sets `result` to the latest time on the leader's clock at which a request that is sent at `time` arrives,
  // if neither it nor the last reply is delayed. It allows for a clock rate error of 1%, up to a limit that
  // keeps the delayed request of a long-idle client from counting as timely.
  void estimate_arrival_time(SetId set_id, MonotonicTime time, pb::LeaderTime& result) {
    const Sample& sample = samples_[set_id];
    const Duration elapsed = time - sample.received_at;
    const Duration max_elapsed = elapsed + std::min(elapsed / 100, kMaxArrivalTimeAllowance);
    result.set_leader_id(sample.leader_id);
    result.set_time_ns((sample.leader_time + max_elapsed).count());
  }

 private:
  static constexpr Duration kMaxArrivalTimeAllowance = 1s;

  struct Sample {
    std::uint64_t leader_id = 0;
    Duration leader_time{};
    MonotonicTime received_at;
  };

  absl::flat_hash_map<SetId, Sample> samples_;
  Duration wall_time_offset_{};
};

}  // namespace shoal
