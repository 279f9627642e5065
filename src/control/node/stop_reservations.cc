#include "control/node/stop_reservations.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr std::size_t kMaxReservationCount = 4096;
constexpr std::uint64_t kMaxDurationMs = kMaxStopReservationDuration / 1ms;

}  // namespace

Status StopReservations::update_reservation(const pb::ReserveStop& request) {
  if (request.duration_ms() > kMaxDurationMs) {
    return make_error(ErrorCode::kInvalidArgument, "duration_ms={} exceeds {}", request.duration_ms(),
                      kMaxDurationMs);
  }
  std::erase_if(expiry_times_, [&](const auto& item) {
    const auto& [peer_name, id] = item.first;
    const bool is_replaced = peer_name == request.peer_name() && (request.id() == 0 || id == request.id());
    return is_replaced || item.second <= loop_->now();
  });
  if (request.duration_ms() == 0) return {};
  if (expiry_times_.size() >= kMaxReservationCount) {
    return make_error(ErrorCode::kBusy, "too many stop reservations: max_count={}", kMaxReservationCount);
  }
  const auto is_own = [](const auto& item) { return item.first.first.empty(); };
  if (request.peer_name().empty() && std::ranges::none_of(expiry_times_, is_own)) first_id_ = request.id();
  expiry_times_[{request.peer_name(), request.id()}] =
      loop_->now() + std::chrono::milliseconds(request.duration_ms());
  return {};
}

std::uint64_t StopReservations::get_first_id() const {
  const auto position = expiry_times_.find({"", first_id_});
  return position != expiry_times_.end() && position->second > loop_->now() ? first_id_ : 0;
}

void StopReservations::add_to_status(pb::NodeStatus& status) const {
  auto& remaining_ms = *status.mutable_peer_stop_reservation_ms();
  for (const auto& [key, expiry_time] : expiry_times_) {
    const auto time_ms = std::chrono::ceil<std::chrono::milliseconds>(expiry_time - loop_->now()).count();
    if (time_ms > 0) remaining_ms[key.first] = std::max<std::uint64_t>(remaining_ms[key.first], time_ms);
  }
  status.set_stop_reservation_ms(remaining_ms[""]);
  remaining_ms.erase("");
  status.set_is_stopping(is_stopping_);
}

}  // namespace shoal
