// The leader's expiry of advisory locks that are not renewed. See state/namespace/file_locks.h.
// Only time in which a leader ran counts, so a lock survives an outage of its set. The count of an overdue
// record is logged, so a failover or a handoff does not start it again.
// Nor does time count in which the set delays a holder's renewal, or the holder may not know the slot's
// owner. The timeout grows only if the leader's queue is so long that a live holder's renewal may be in it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <string>

#include "server/service/leader_context.h"
#include "server/service/overload_detector.h"

namespace shoal {

class LockExpirer {
  using PendingRenewalSet =
      std::multiset<std::pair<std::uint64_t /*session_id*/, MonotonicTime /*arrival_time*/>>;

 public:
  // Exists from the arrival of a holder's SetFileLocks until its reply, even if that is a refusal.
  class Renewal {
   public:
    Renewal(LockExpirer& expirer, const pb::SetRequest& request);
    Renewal(const Renewal&) = delete;
    Renewal& operator=(const Renewal&) = delete;
    ~Renewal() { expirer_.pending_renewals_.erase(position_); }

   private:
    LockExpirer& expirer_;
    PendingRenewalSet::iterator position_;
  };

  LockExpirer(LeaderContext& context, OverloadDetector& overload);

 private:
  struct Observation {
    Timestamp renewed_at = 0;
    MonotonicTime time;
    Duration silence{};
    Duration queue_delay{};
    Duration timeout{};                               // For the longest queue during `silence`.
    MonotonicTime queue_time = MonotonicTime::min();  // The last scan at which a queue raised `timeout`.
  };
  using ObservationMap = absl::flat_hash_map<std::string, Observation>;

  struct Scan {
    ObservationMap previous_observations;
    absl::flat_hash_set<std::string> renewed_keys;
    SlotSet unrecorded_slots;
    OverloadDetector::QueueDelays queue_delays;
  };

  Task<> scan_periodically();
  Task<> scan_records();
  // True if the cluster, not the holder, may have delayed the renewal of `key` ever since `start_time`.
  [[nodiscard]] bool is_renewal_delayed(std::string_view key, MonotonicTime start_time,
                                        const Scan& scan) const;
  Observation observe_record(std::string_view key, const pb::HeldFileLocks& record, const Scan& scan);

  LeaderContext& context_;
  OverloadDetector& overload_;
  ObservationMap observations_;
  absl::flat_hash_set<std::string> renewed_keys_;  // Since the start of the last scan.
  PendingRenewalSet pending_renewals_;
  TaskScope tasks_;
};

}  // namespace shoal
