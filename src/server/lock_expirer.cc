#include "server/lock_expirer.h"

#include "layout/file_lock_rules.h"
#include "layout/protocol_limits.h"
#include "namespace/records.h"
#include "namespace/silences.h"

namespace shoal {
namespace {

constexpr Duration kScanPeriod = 1s;
// A paused leader receives no renewals, so a longer interval between two scans does not count.
constexpr Duration kMaxCountedInterval = 2 * kScanPeriod;
// Longer than the period of renewals, so that nothing is logged about a live holder.
constexpr Duration kOverdueAge = kFileLockTimeout / 4;
constexpr std::size_t kBatchKeyCount = 256;

}  // namespace

LockExpirer::LockExpirer(LeaderContext& context) : context_(context) { tasks_.spawn(scan_periodically()); }

Task<> LockExpirer::scan_periodically() {
  for (Duration delay{};; delay = kScanPeriod) {
    co_await sleep_for(context_.loop, delay);
    co_await scan_records();
  }
}

Duration LockExpirer::observe_record(std::string_view key, const pb::HeldFileLocks& record,
                                     const ObservationMap& previous) {
  Observation current{record.renewed_at(), context_.loop.now(), record.silence_ms() * 1ms};
  if (const auto last = previous.find(std::string(key));
      last != previous.end() && last->second.renewed_at == current.renewed_at) {
    current.silence = last->second.silence + std::min(current.time - last->second.time, kMaxCountedInterval);
  }
  observations_.emplace(std::string(key), current);
  return current.silence;
}

// The next scan repeats a proposal that fails.
Task<> LockExpirer::scan_records() {
  const ObservationMap previous = std::exchange(observations_, {});
  for (std::optional<std::string> cursor = ""; cursor;) {
    pb::SetCommand silences;
    pb::SetCommand expiry;
    std::size_t key_count = 0;
    const auto visit_record = [&](std::string_view key, std::string_view value) {
      const auto record = parse_record<pb::HeldFileLocks>(value);
      const Duration silence = observe_record(key, record, previous);
      if (silence >= (record.locks().empty() ? kRetryRetention : kFileLockTimeout)) {
        expiry.mutable_expire_file_locks()->add_keys(std::string(key));
        expiry.mutable_expire_file_locks()->set_deadline(context_.state.get_clock());
      } else if (!record.locks().empty() && silence > record.silence_ms() * 1ms &&
                 context_.estimate_age(record.renewed_at()) >= kOverdueAge) {
        add_silence(silences, key, record.renewed_at(), silence);
      }
      if (++key_count == kBatchKeyCount) cursor = std::string(key) + '\0';
      return !cursor;
    };
    const Status scanned =
        scan_owned_records(context_.state.store, Table::kFileLocks, context_.state.get_owned_slots(),
                           visit_record, *std::exchange(cursor, std::nullopt));
    if (!scanned) co_return;
    if (expiry.has_expire_file_locks()) co_await context_.propose(expiry);
    if (silences.has_record_silences()) co_await context_.propose(silences);
    if (cursor) co_await sleep_for(context_.loop, 1ms);
  }
}

}  // namespace shoal
