// The time until which the mount of a snapshot may answer from its own and the kernel's caches.
//
// The eviction of a client, and a recovery, end only kLongWatchTerm after every set refuses it. So a read
// that any one set has served renews the lease. It is renewed only on demand.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/runtime/future.h"
#include "client/snapshots/snapshot_reader.h"

namespace shoal {

class SnapshotLease {
 public:
  // Calls `on_renewal` after each renewal, before any waiter continues.
  SnapshotLease(const SnapshotReader& reader, Callback on_renewal);

  // Succeeds if the lease has been valid at some time during the call.
  Task<Status> wait_until_valid();
  // For the timeouts of the kernel's caches. It is never negative.
  [[nodiscard]] Duration get_remaining_time() const;
  [[nodiscard]] MonotonicTime get_expiry_time() const { return expiry_time_; }

 private:
  // Asks the set that answered last, or another one if that has a renewal in flight.
  void start_renewal();
  Task<> renew_at_slot(Slot slot, SetId set_id);

  const SnapshotReader& reader_;
  EventLoop& loop_;
  Callback on_renewal_;
  Slot answering_slot_;
  MonotonicTime expiry_time_;
  MonotonicTime next_renewal_time_;
  Status last_status_;  // Of the renewal that has ended last, unless that timed out.
  absl::flat_hash_set<SetId> renewing_set_ids_;
  Notifier renewal_ended_;
  TaskScope renewals_;
};

}  // namespace shoal
