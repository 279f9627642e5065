#include "raft/election_timer.h"

#include <algorithm>

namespace shoal::raft {
namespace {

constexpr Duration kAllowanceHalfLife = 10s;
// With the default timeouts, failover stays under 1 s unless leaders were repeatedly replaced in error.
constexpr Duration kMaxStallAllowance = 400ms;
constexpr Duration kMaxAllowance = 3200ms;
constexpr int kDisconnectJitterDivisor = 10;

}  // namespace

void ElectionTimer::renew_promise(Duration duration) {
  promise_expiry_ = std::max(promise_expiry_, loop_.now() + duration);
}

void ElectionTimer::record_contact(Duration timeout) {
  contact_expiry_ = std::max(contact_expiry_, loop_.now() + timeout);
  set_delay(is_leader_disconnected_ ? Duration::zero() : timeout + get_allowance());
}

MonotonicTime ElectionTimer::get_presumed_expiry() const {
  return is_leader_disconnected_ ? promise_expiry_ : std::max(promise_expiry_, contact_expiry_);
}

bool ElectionTimer::is_leader_presumed_alive() const { return loop_.now() < get_presumed_expiry(); }

void ElectionTimer::set_delay(Duration delay) {
  deadline_ = std::max(loop_.now() + delay, get_presumed_expiry()) +
              (is_leader_disconnected_ ? jitter_ / kDisconnectJitterDivisor : jitter_);
  is_extended_ = is_leader_disconnected_;
  if (deadline_ < armed_time_) arm();
}

void ElectionTimer::cancel() {
  timer_.cancel();
  armed_time_ = MonotonicTime::max();
}

void ElectionTimer::arm() {
  armed_time_ = deadline_;
  timer_.start(deadline_ - loop_.now(), [this] { handle_expiry(); });
}

void ElectionTimer::handle_expiry() {
  const MonotonicTime now = loop_.now();
  const Duration lateness = now - std::exchange(armed_time_, MonotonicTime::max());
  if (lateness > options_.heartbeat_interval / 2) {
    record_stall(lateness);
    // This process was not running. Heartbeats may be waiting, or the leader was stalled with it.
    if (!std::exchange(is_extended_, true)) deadline_ = std::max(deadline_, now + options_.election_timeout);
  }
  if (now < deadline_) {
    arm();
  } else {
    jitter_ = generate_jitter(loop_, options_.heartbeat_interval);
    on_timeout_();
  }
}

void ElectionTimer::record_stall(Duration delay) { raise_allowance(std::min(2 * delay, kMaxStallAllowance)); }

void ElectionTimer::record_false_alarm() {
  raise_allowance(std::clamp(2 * get_allowance(), kMaxStallAllowance, kMaxAllowance));
}

Duration ElectionTimer::get_allowance() const {
  if (allowance_ == Duration::zero()) return allowance_;
  const std::int64_t half_life_count = (loop_.now() - allowance_time_) / kAllowanceHalfLife;
  return Duration(allowance_.count() >> std::min<std::int64_t>(half_life_count, 62));
}

void ElectionTimer::raise_allowance(Duration allowance) {
  if (allowance < get_allowance()) return;
  allowance_ = allowance;
  allowance_time_ = loop_.now();
}

}  // namespace shoal::raft
