#include "server/locks/lock_expirer.h"

#include "protocol/file_lock_rules.h"
#include "protocol/protocol_limits.h"
#include "server/gc/file_use_log.h"
#include "state/namespace/records.h"
#include "state/namespace/silences.h"

namespace shoal {
namespace {

constexpr Duration kScanPeriod = 1s;
// A paused leader receives no renewals, so a longer interval between two scans does not count.
constexpr Duration kMaxCountedInterval = 2 * kScanPeriod;
// Longer than the period of renewals, so that nothing is logged about a live holder.
constexpr Duration kOverdueAge = kFileLockTimeout / 4;
constexpr std::size_t kBatchKeyCount = 256;

Duration compute_lock_timeout(Duration queue_delay) {
  return std::max(compute_queued_renewal_interval(queue_delay), kFileLockTimeout);
}

std::uint64_t parse_session_id(std::string_view key) {
  return read_big_endian<std::uint64_t>(key, 1 + sizeof(InodeId));
}

}  // namespace

LockExpirer::Renewal::Renewal(LockExpirer& expirer, const pb::SetRequest& request)
    : expirer_(expirer),
      position_(
          expirer.pending_renewals_.emplace(request.retry_id().session_id(), expirer.context_.loop.now())) {
  expirer.renewed_keys_.insert(make_locks_key(request.set_file_locks().inode_id(), position_->first));
}

LockExpirer::LockExpirer(LeaderContext& context, OverloadDetector& overload)
    : context_(context), overload_(overload) {
  tasks_.spawn(scan_periodically());
}

Task<> LockExpirer::scan_periodically() {
  for (Duration delay{};; delay = kScanPeriod) {
    co_await sleep_for(context_.loop, delay);
    co_await scan_records();
  }
}

bool LockExpirer::is_renewal_delayed(std::string_view key, MonotonicTime start_time, const Scan& scan) const {
  if (scan.unrecorded_slots.contains(get_slot(read_big_endian<InodeId>(key, 1)))) return true;
  // Unanswered renewals can fill a connection, so they also delay those of the session's other files.
  const std::uint64_t session_id = parse_session_id(key);
  const auto oldest = pending_renewals_.lower_bound({session_id, MonotonicTime::min()});
  return oldest != pending_renewals_.end() && *oldest <= std::pair(session_id, start_time);
}

LockExpirer::Observation LockExpirer::observe_record(std::string_view key, const pb::HeldFileLocks& record,
                                                     const Scan& scan) {
  const Duration queue_delay = overload_.is_session_late(parse_session_id(key))
                                   ? scan.queue_delays.of_late_sessions
                                   : scan.queue_delays.shared;
  Observation current{record.renewed_at(), context_.loop.now(), record.silence_ms() * 1ms, queue_delay,
                      compute_lock_timeout(queue_delay)};
  if (current.timeout > kFileLockTimeout) current.queue_time = current.time;
  if (scan.renewed_keys.contains(std::string(key))) {
    current.silence = {};
  } else if (const auto last = scan.previous_observations.find(std::string(key));
             last != scan.previous_observations.end() && last->second.renewed_at == current.renewed_at) {
    current.silence = last->second.silence;
    current.queue_time = std::max(current.queue_time, last->second.queue_time);
    // A live holder has reconnected by the end of this period, however long the queue was.
    if (current.time < current.queue_time + kOrphanGracePeriod && !overload_.is_queue_disproved())
      current.timeout = std::max(current.timeout, last->second.timeout);
    if (!is_renewal_delayed(key, last->second.time, scan))
      current.silence += std::min(current.time - last->second.time, kMaxCountedInterval);
  }
  observations_.emplace(std::string(key), current);
  return current;
}

// The next scan repeats a proposal that fails.
Task<> LockExpirer::scan_records() {
  Scan scan{.previous_observations = std::exchange(observations_, {}),
            .renewed_keys = std::exchange(renewed_keys_, {}),
            .queue_delays = overload_.take_max_delays()};
  for (const auto& [epoch, slots] : find_unrecorded_slots(context_)) scan.unrecorded_slots.add(slots);
  for (std::optional<std::string> cursor = ""; cursor;) {
    pb::SetCommand silences;
    pb::SetCommand expiry;
    std::size_t key_count = 0;
    const auto visit_record = [&](std::string_view key, std::string_view value) {
      const auto record = parse_record<pb::HeldFileLocks>(value);
      const Observation observation = observe_record(key, record, scan);
      const Duration silence = observation.silence;
      // A successor would compare a logged silence with kFileLockTimeout.
      const Duration logged_silence = silence - observation.queue_delay;
      const bool may_log_silence = !record.locks().empty() && observation.timeout == kFileLockTimeout;
      if (silence >= (record.locks().empty() ? kRetryRetention : observation.timeout)) {
        expiry.mutable_expire_file_locks()->add_keys(std::string(key));
        expiry.mutable_expire_file_locks()->set_deadline(context_.state.get_clock());
      } else if (may_log_silence && logged_silence > record.silence_ms() * 1ms &&
                 context_.estimate_age(record.renewed_at()) >= kOverdueAge) {
        add_silence(silences, key, record.renewed_at(), logged_silence);
      }
      if (++key_count == kBatchKeyCount) cursor = std::string(key) + '\0';
      return !cursor;
    };
    const Status scanned =
        scan_owned_records(context_.state.store, Table::kFileLocks, context_.state.get_owned_slots(),
                           visit_record, *std::exchange(cursor, std::nullopt));
    if (!scanned) co_return;
    // An expiry raises the file's data epoch, which a recovery needs as evidence of a loss.
    if (expiry.has_expire_file_locks() && !context_.is_fenced()) co_await context_.propose(expiry);
    if (silences.has_record_silences()) co_await context_.propose(silences);
    if (cursor) co_await sleep_for(context_.loop, 1ms);
  }
}

}  // namespace shoal
