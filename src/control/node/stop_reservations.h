// The reasons for which this process or another member of its group is about to stop: a termination signal,
// and the reservations of `shoal safe-to-stop`. They are in memory only. tools/admin/stop_check.h has the
// protocol.
#pragma once

#include <map>

#include "base/common/result.h"
#include "base/runtime/event_loop.h"
#include "proto/config.pb.h"

namespace shoal {

constexpr Duration kMaxStopReservationDuration = 24h;

class StopReservations {
 public:
  explicit StopReservations(const EventLoop& loop) : loop_(&loop) {}

  Status update_reservation(const pb::ReserveStop& request);
  void mark_stopping() { is_stopping_ = true; }
  // Returns the id of this server's reservation that was made while it had no other, or 0 if that has ended.
  [[nodiscard]] std::uint64_t get_first_id() const;
  // Sets is_stopping, stop_reservation_ms and peer_stop_reservation_ms.
  void add_to_status(pb::NodeStatus& status) const;

 private:
  const EventLoop* loop_;
  // By peer name, which is empty for this server, and reservation id.
  std::map<std::pair<std::string, std::uint64_t>, MonotonicTime> expiry_times_;
  std::uint64_t first_id_ = 0;
  bool is_stopping_ = false;
};

}  // namespace shoal
