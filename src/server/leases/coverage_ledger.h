// An owner's record of the coverage that proxies may have, and of its recalls from them. See slot_coverage.h
// for the proxy's side. This class sends nothing and reads no clock.
//
// Invariants:
// - A recall is pending until its proxy has acknowledged it, or until that proxy's coverage as of the recall
//   has ended. That counts from the latest of its last renewal, the takeover and an acquisition of slots.
// - A renewal carries the proxy's pending recalls, so it does not extend their wait.
#pragma once

#include <map>

#include "base/common/units.h"
#include "proto/lease.pb.h"
#include "protocol/lease_key.h"

namespace shoal {

class CoverageLedger {
 public:
  using RecallId = std::pair<LeaseKey, std::uint64_t>;

  struct Recall {
    SetId proxy_id = kNoSet;
    pb::ReadRecall message;
    MonotonicTime deadline;
  };

  // Former leaders or owners may have granted coverage for `term` until `now`.
  void record_takeover(Duration term, MonotonicTime now);
  // Fills in `coverage`, but for its slots. Returns false if too many recalls are pending for one reply.
  // Requires that this replica has been the confirmed leader at some time since the request arrived.
  bool try_renew_coverage(SetId proxy_id, Duration term, MonotonicTime now, pb::Coverage& coverage);

  // The leases end by `max_deadline` anyway. `silence` is that of the key's mark. Returns nullopt if there is
  // nothing to wait for.
  std::optional<RecallId> add_recall(SetId proxy_id, pb::ReadRecall message, MonotonicTime max_deadline,
                                     Duration silence, MonotonicTime now);
  void remove_recall(const RecallId& id) { recalls_.erase(id); }
  // Returns null unless the recall is pending. The pointer is valid until it is removed.
  [[nodiscard]] const Recall* find_recall(const RecallId& id, MonotonicTime now) const;
  // Returns the time until the last deadline of the pending recalls of `key`, or 0 if there are none.
  [[nodiscard]] Duration get_remaining_time(const LeaseKey& key, MonotonicTime now) const;

 private:
  MonotonicTime inherited_expiry_time_;
  Duration inherited_term_{};
  std::map<SetId, MonotonicTime> expiry_times_;  // Of the coverage that this leader has granted, by proxy.
  std::uint64_t last_recall_id_ = 0;
  std::map<RecallId, Recall> recalls_;
};

}  // namespace shoal
