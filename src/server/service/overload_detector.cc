#include "server/service/overload_detector.h"

#include "protocol/file_lock_rules.h"
#include "protocol/protocol_limits.h"
#include "routing/router.h"

namespace shoal {
namespace {

// A period ends after this many timely requests in a row.
constexpr int kMaxScore = 8;
constexpr Duration kMaxTimelyDelay = 1s;
// A dead client's locks and leases must expire even if the overload never ends.
constexpr Duration kMaxRenewalInterval = 4min;
// A renewal passes the queue on a connection that its sender then closes, twice in a handshake, and again.
constexpr int kQueuePassCount = 4;
// This many late sessions or stalled handshakes show a queue even if other clients bypass it. One client or
// stray peer leaves fewer handshakes behind.
constexpr int kMinQueuedClientCount = 8;
// A shorter interruption is within the margin of an unlinked file's grace period.
constexpr Duration kMaxTimelyRequestInterval = kHandleRenewalPeriod + kMaxTimelyDelay;
// A set without clients receives no timely request, and frees its unlinked files after twice their grace
// period.
constexpr Duration kMaxUnobservedQueueDuration = kOrphanGracePeriod;

Duration compute_delay(std::int64_t expected_time_ns, std::int64_t time_ns) {
  return Duration(expected_time_ns > 0 && expected_time_ns < time_ns ? time_ns - expected_time_ns : 0);
}

}  // namespace

Duration compute_queued_renewal_interval(Duration queue_delay) {
  return std::min(kLockRenewalPeriod + kQueuePassCount * queue_delay, kMaxRenewalInterval);
}

OverloadDetector::OverloadDetector(const LeaderContext& context, const Transport& transport)
    : context_(context),
      transport_(transport),
      queue_({.max_timely_delay = 150ms, .min_duration = 300ms, .retention = 30s}),
      overload_({.max_timely_delay = kMaxTimelyDelay, .min_duration = 2s, .retention = 15s}) {}

void OverloadDetector::record_request(const pb::SetRequest& request, const std::vector<Bytes>& payloads) {
  const pb::LeaderTime& expected_time = request.expected_arrival_time();
  const std::uint64_t session_id =
      request.has_retry_id() ? request.retry_id().session_id() : request.opener_session_id();
  if (expected_time.leader_id() == 0 || session_id == 0) return;
  const MonotonicTime now = context_.loop.now();
  const pb::LeaderTime time = context_.deadlines.get_time();
  // A new leader's first reply to the sender can be behind the queue, so only the wall time relates them.
  const bool has_own_clock = expected_time.leader_id() == time.leader_id();
  const Duration measured_delay =
      has_own_clock ? compute_delay(expected_time.time_ns(), time.time_ns())
                    : compute_delay(expected_time.agreed_time(), context_.log.get_agreed_time_ns());
  const bool is_timely = measured_delay <= kMaxTimelyDelay;
  if (is_timely) {
    last_timely_time_ = now;
    unverified_time_.reset();
  }
  if (!is_timely || measure_handshake_delay() > 0s) has_measured_delay_ = true;
  // The transfer of bulk content is no delay.
  if (has_bulk_content(payloads)) return;
  const Duration delay = has_own_clock ? measured_delay : std::min(measured_delay, now - start_time_);
  for (LatePeriod* period : {&queue_, &overload_})
    period->record_request(session_id, delay, MonotonicTime(Duration(time.time_ns())));
  max_delay_ = std::max(max_delay_, delay);
  last_expected_time_ = now - delay;
  if (is_timely) return;
  was_overloaded_ = is_overloaded() || (was_overloaded_ && is_unverified());
  unverified_time_ = now;
}

bool OverloadDetector::is_unverified() const {
  return unverified_time_ && context_.loop.now() < *unverified_time_ + kMaxUnobservedQueueDuration;
}

bool OverloadDetector::has_stalled_handshake() const {
  return transport_.get_handshake_age(0) > kMaxTimelyDelay;
}

Duration OverloadDetector::measure_handshake_delay() const {
  const Duration age = transport_.get_handshake_age(kMinQueuedClientCount - 1);
  return age > kMaxTimelyDelay ? age : Duration::zero();
}

bool OverloadDetector::may_delay_renewals() const {
  return is_overloaded() || measure_handshake_delay() > 0s ||
         (context_.loop.now() - last_timely_time_ > kMaxTimelyRequestInterval &&
          (is_unverified() || has_stalled_handshake()));
}

bool OverloadDetector::has_sign_of_queue() const {
  return is_overloaded() || (was_overloaded_ && is_unverified()) ||
         (unverified_time_ && has_stalled_handshake());
}

Duration OverloadDetector::compute_shared_delay(Duration request_delay) const {
  // A shared queue was empty when the last timely request passed. A longer delay is its sender's own backlog.
  const MonotonicTime now = context_.loop.now();
  return std::min(std::max(request_delay, now - last_expected_time_), now - last_timely_time_);
}

OverloadDetector::QueueDelays OverloadDetector::take_max_delays() {
  const Duration request_delay = std::exchange(max_delay_, {});
  const Duration handshake_delay = measure_handshake_delay();
  if (handshake_delay > 0s) has_measured_delay_ = true;
  if (!has_sign_of_queue()) return {.shared = handshake_delay, .of_late_sessions = handshake_delay};
  const Duration max_delay = std::max(request_delay, context_.loop.now() - last_expected_time_);
  const Duration shared_delay =
      overload_.get_session_count() < kMinQueuedClientCount ? compute_shared_delay(request_delay) : max_delay;
  return {.shared = std::max(shared_delay, handshake_delay),
          .of_late_sessions = std::max(max_delay, handshake_delay)};
}

Duration OverloadDetector::get_max_live_silence() const {
  const Duration delay =
      std::max(has_sign_of_queue() ? compute_shared_delay(overload_.get_peak_delay()) : Duration::zero(),
               measure_handshake_delay());
  return delay > 0s ? compute_queued_renewal_interval(delay) : delay;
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
    session_ids_.clear();
  }
  score_ = std::min(score_ + 1, kMaxScore);
  peak_delay_ = std::max(peak_delay_, delay);
  last_late_time_ = now;
  if (get_session_count() < kMinQueuedClientCount) session_ids_.insert(session_id);
}

bool OverloadDetector::LatePeriod::has_ended(MonotonicTime now) const {
  return score_ == 0 || now >= last_late_time_ + limits_.retention;
}

bool OverloadDetector::LatePeriod::is_confirmed(MonotonicTime now) const {
  return !has_ended(now) && get_session_count() > 1 && last_late_time_ - start_time_ >= limits_.min_duration;
}

}  // namespace shoal
