// The reasons for which this process is about to stop: a termination signal, and the reservations of
// `shoal safe-to-stop`. They are in memory only, so a restart ends them. admin/stop_check.h has the protocol.
#pragma once

#include <map>

#include "common/result.h"
#include "proto/config.pb.h"
#include "runtime/event_loop.h"

namespace shoal {

constexpr Duration kMaxStopReservationDuration = 24h;

class StopReservations {
 public:
  explicit StopReservations(const EventLoop& loop) : loop_(loop) {}

  Status update_reservation(const pb::ReserveStop& request);
  void mark_stopping() { is_stopping_ = true; }
  // Sets is_stopping and stop_reservation_ms.
  void add_to_status(pb::NodeStatus& status) const;

 private:
  const EventLoop& loop_;
  std::map<std::uint64_t, MonotonicTime> expiry_times_;  // By reservation id.
  bool is_stopping_ = false;
};

}  // namespace shoal
