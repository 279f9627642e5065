#include "server/service/overload_detector.h"

#include "protocol/file_lock_rules.h"

namespace shoal {
namespace {

// A period ends after this many timely requests in a row.
constexpr int kMaxScore = 8;
constexpr Duration kMaxTimelyDelay = 1s;
// A dead client's locks and leases must expire even if the overload never ends.
constexpr Duration kMaxRenewalInterval = 4min;
// A renewal passes the queue on a connection that its sender then closes, twice in a handshake, and again.
constexpr int kQueuePassCount = 4;

Duration compute_delay(std::int64_t expected_time_ns, std::int64_t time_ns) {
  return Duration(expected_time_ns > 0 && expected_time_ns < time_ns ? time_ns - expected_time_ns : 0);
}

}  // namespace

Duration compute_queued_renewal_interval(Duration queue_delay) {
  return std::min(kLockRenewalPeriod + kQueuePassCount * queue_delay, kMaxRenewalInterval);
}

OverloadDetector::OverloadDetector(const LeaderContext& context)
    : context_(context),
      queue_({.max_timely_delay = 150ms, .min_duration = 300ms, .retention = 30s}),
      overload_({.max_timely_delay = kMaxTimelyDelay, .min_duration = 2s, .retention = 15s}) {}

void OverloadDetector::record_request(const pb::SetRequest& request) {
  const pb::LeaderTime& expected_time = request.expected_arrival_time();
  const std::uint64_t session_id =
      request.has_retry_id() ? request.retry_id().session_id() : request.opener_session_id();
  if (expected_time.leader_id() == 0 || session_id == 0) return;
  const pb::LeaderTime time = context_.deadlines.get_time();
  // A new leader's first reply to the sender can be behind the queue, so only the wall time relates them.
  const Duration delay =
      expected_time.leader_id() == time.leader_id()
          ? compute_delay(expected_time.time_ns(), time.time_ns())
          : std::min(compute_delay(expected_time.agreed_time(), context_.log.get_agreed_time_ns()),
                     context_.loop.now() - start_time_);
  for (LatePeriod* period : {&queue_, &overload_})
    period->record_request(session_id, delay, MonotonicTime(Duration(time.time_ns())));
  max_delay_ = std::max(max_delay_, delay);
  last_expected_time_ = context_.loop.now() - delay;
  if (delay <= kMaxTimelyDelay) last_timely_time_ = context_.loop.now();
}

Duration OverloadDetector::take_max_delay() {
  const Duration max_delay =
      std::max(std::exchange(max_delay_, {}), context_.loop.now() - last_expected_time_);
  return is_overloaded() ? max_delay : Duration::zero();
}

Duration OverloadDetector::get_max_live_silence() const {
  const Duration delay = std::max(overload_.get_peak_delay(), context_.loop.now() - last_expected_time_);
  // A shared queue was empty when the last timely request passed. A longer delay is its sender's own backlog.
  const Duration shared_delay = std::min(delay, context_.loop.now() - last_timely_time_);
  return is_overloaded() ? compute_queued_renewal_interval(shared_delay) : Duration::zero();
}

void OverloadDetector::LatePeriod::record_request(std::uint64_t session_id, Duration delay,
                                                  MonotonicTime now) {
  if (delay <= limits_.max_timely_delay) {
    score_ = std::max(score_ - 1, 0);
    return;
  }
  if (has_ended(now)) {
    score_ = 0;
    peak_delay_ = {};
    start_time_ = now;
    first_session_id_ = session_id;
    has_other_session_ = false;
  }
  score_ = std::min(score_ + 1, kMaxScore);
  peak_delay_ = std::max(peak_delay_, delay);
  last_late_time_ = now;
  has_other_session_ |= session_id != first_session_id_;
}

bool OverloadDetector::LatePeriod::has_ended(MonotonicTime now) const {
  return score_ == 0 || now >= last_late_time_ + limits_.retention;
}

bool OverloadDetector::LatePeriod::is_confirmed(MonotonicTime now) const {
  return !has_ended(now) && has_other_session_ && last_late_time_ - start_time_ >= limits_.min_duration;
}

}  // namespace shoal
