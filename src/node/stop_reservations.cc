#include "node/stop_reservations.h"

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
    return request.id() == 0 || item.first == request.id() || item.second <= loop_.now();
  });
  if (request.duration_ms() == 0) return {};
  if (expiry_times_.size() >= kMaxReservationCount) {
    return make_error(ErrorCode::kBusy, "too many stop reservations: max_count={}", kMaxReservationCount);
  }
  expiry_times_[request.id()] = loop_.now() + std::chrono::milliseconds(request.duration_ms());
  return {};
}

void StopReservations::add_to_status(pb::NodeStatus& status) const {
  Duration remaining_time{};
  for (const auto& [id, expiry_time] : expiry_times_) {
    remaining_time = std::max<Duration>(remaining_time, expiry_time - loop_.now());
  }
  status.set_stop_reservation_ms(std::chrono::ceil<std::chrono::milliseconds>(remaining_time).count());
  status.set_is_stopping(is_stopping_);
}

}  // namespace shoal
