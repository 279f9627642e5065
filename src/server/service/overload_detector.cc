#include "server/service/overload_detector.h"

namespace shoal {
namespace {

// A period ends after this many timely requests in a row.
constexpr int kMaxScore = 8;

}  // namespace

OverloadDetector::OverloadDetector(const LeaderContext& context)
    : context_(context),
      queue_({.max_timely_delay = 150ms, .min_duration = 300ms, .retention = 30s}),
      overload_({.max_timely_delay = 1s, .min_duration = 2s, .retention = 15s}) {}

void OverloadDetector::record_request(ConnectionId connection_id, const pb::SetRequest& request) {
  if (!request.has_expected_arrival_time()) return;
  const pb::LeaderTime& expected_time = request.expected_arrival_time();
  const pb::LeaderTime time = context_.deadlines.get_time();
  if (expected_time.leader_id() != time.leader_id()) return;
  const Duration delay(time.time_ns() - std::clamp<std::int64_t>(expected_time.time_ns(), 0, time.time_ns()));
  for (LatePeriod* period : {&queue_, &overload_})
    period->record_request(connection_id, delay, MonotonicTime(Duration(time.time_ns())));
  max_delay_ = std::max(max_delay_, delay);
  last_expected_time_ = context_.loop.now() - delay;
}

Duration OverloadDetector::take_max_delay() {
  const Duration max_delay =
      std::max(std::exchange(max_delay_, {}), context_.loop.now() - last_expected_time_);
  return is_overloaded() ? max_delay : Duration::zero();
}

void OverloadDetector::LatePeriod::record_request(ConnectionId connection_id, Duration delay,
                                                  MonotonicTime now) {
  if (delay <= limits_.max_timely_delay) {
    score_ = std::max(score_ - 1, 0);
    return;
  }
  if (has_ended(now)) {
    score_ = 0;
    start_time_ = now;
    first_connection_id_ = connection_id;
    has_other_connection_ = false;
  }
  score_ = std::min(score_ + 1, kMaxScore);
  last_late_time_ = now;
  has_other_connection_ |= connection_id != first_connection_id_;
}

bool OverloadDetector::LatePeriod::has_ended(MonotonicTime now) const {
  return score_ == 0 || now >= last_late_time_ + limits_.retention;
}

bool OverloadDetector::LatePeriod::is_confirmed(MonotonicTime now) const {
  return !has_ended(now) && has_other_connection_ && last_late_time_ - start_time_ >= limits_.min_duration;
}

}  // namespace shoal
