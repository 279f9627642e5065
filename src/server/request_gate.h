// Holds a request until the set owns its slots and no transaction blocks it, and finishes the transactions
// whose clients have stalled or died.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "namespace/blockers.h"
#include "server/leader_context.h"

namespace shoal {

class RequestGate {
 public:
  explicit RequestGate(LeaderContext& context);

  // On success nothing blocks `request` until the caller next suspends. With `is_read`, the state is then
  // also current. Fails with kConflict if the request's transaction must give way to an older one, and with
  // kUnavailable after a wait of a few seconds, so that abandoned requests do not accumulate.
  Task<Status> admit(const pb::SetRequest& request, bool is_read);

  [[nodiscard]] bool has_waiters() const { return waiter_count_ != 0; }

 private:
  // The state of one call of admit.
  struct Wait {
    MonotonicTime start_time;
    TransactionId blocker_id;
    MonotonicTime blocked_since;
  };

  // Returns how long to wait before looking again.
  Result<Duration> handle_blocker(const pb::SetRequest& request, const Blocker& blocker, Wait& wait);
  [[nodiscard]] bool is_acquiring(const pb::SetRequest& request) const;
  [[nodiscard]] bool may_bypass(const pb::SetRequest& request, const Blocker& blocker) const;
  void start_recovery(const pb::Transaction& transaction);
  Task<> recover(pb::Transaction transaction);
  Task<> recover_abandoned_transactions();

  LeaderContext& context_;
  std::size_t waiter_count_ = 0;
  absl::btree_map<TransactionId, MonotonicTime> recovering_;  // With the start of the recovery.
  TaskScope tasks_;
};

}  // namespace shoal
