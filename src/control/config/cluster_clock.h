// The median of the storage servers' wall clocks, from their heartbeats. The configuration leader's own wall
// clock plays no part. A delayed heartbeat makes its server appear behind by the delay.
#pragma once

#include <cstdlib>
#include <optional>

#include "control/config/server_monitor.h"

namespace shoal {

inline bool has_wrong_clock(const pb::ServerStatus& server) {
  return std::abs(server.clock_offset_ms()) >= 1000;
}

class ClusterClock {
 public:
  ClusterClock(const EventLoop& loop, const ServerMonitor& monitor) : loop_(loop), monitor_(monitor) {}

  // Call it with each heartbeat. It reads all reports at most four times a second.
  void update_median();
  // Returns 0 unless at least three servers, and over half of all, have reported.
  [[nodiscard]] std::uint64_t get_time_ns() const;
  void add_clock_offsets(pb::ClusterStatus& status) const;

 private:
  const EventLoop& loop_;
  const ServerMonitor& monitor_;
  MonotonicTime next_update_time_;
  std::optional<Duration> median_;  // The wall time less the monotonic time.
};

}  // namespace shoal
