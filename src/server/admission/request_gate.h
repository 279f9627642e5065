// Holds a request until the set owns its slots and no transaction blocks it, and finishes the transactions
// whose clients have stalled or died.
//
// The requests that need one lock in one mode form a queue, oldest first, and only its head watches the lock.
// They pass in order up to the next one that is going to take the lock, so that none is logged in vain.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "server/admission/record_queues.h"
#include "server/service/leader_context.h"
#include "state/namespace/blockers.h"

namespace shoal {

class RequestGate {
 public:
  explicit RequestGate(LeaderContext& context);

  // On success nothing blocks `request` until the caller next suspends, except for a Prepare an intent whose
  // resolution has been proposed. With `is_read`, the state is then also current. Fails with kConflict if the
  // request's transaction must give way to an older one, and with kUnavailable after a wait of a few seconds,
  // so that abandoned requests do not accumulate. A proposer keeps `ticket` until the request has been
  // applied.
  Task<Status> wait_until_runnable(const pb::SetRequest& request, bool is_read,
                                   RecordQueues::Ticket* ticket = nullptr);
  RecordQueues::Ticket make_ticket() { return RecordQueues::Ticket(queues_); }

  // For a transaction that blocks a request: starts its recovery if it has done so for too long, and
  // otherwise returns the remaining time.
  std::optional<Duration> check_grace_period(const pb::Transaction& transaction);

  // Proposes a Resolve request. A waiting Prepare follows it into the log, and so shares its sync.
  Task<Status> propose_resolutions(const pb::SetRequest& request);

 private:
  // Puts `ticket` into the queue of the lock that `request` must wait for, if any.
  void choose_queue(const pb::SetRequest& request, const std::optional<Blocker>& blocker,
                    RecordQueues::Ticket& ticket);
  Task<Status> wait_for_turn(const pb::SetRequest& request, MonotonicTime start_time,
                             RecordQueues::Ticket& ticket);
  // True if `request` would now take the exclusive lock that has `queue_key`.
  bool takes_lock(const pb::SetRequest& request, const std::string& queue_key);
  // Returns how long to wait before looking again.
  Result<Duration> handle_blocker(const pb::SetRequest& request, const Blocker& blocker,
                                  MonotonicTime start_time);
  [[nodiscard]] bool is_acquiring(const pb::SetRequest& request) const;
  [[nodiscard]] bool is_recovery_stalled(TransactionId transaction_id) const;
  // Returns `blocker`, or if `request` may bypass it, another one or none.
  [[nodiscard]] std::optional<Blocker> apply_bypass(const pb::SetRequest& request, Blocker blocker) const;
  // True if a waiter for the lock on `key` waits for `transaction` or for a stalled recovery.
  [[nodiscard]] bool may_pass_waiters(const std::string& key, const pb::Transaction& transaction) const;
  void start_recovery(const pb::Transaction& transaction);
  Task<> recover(pb::Transaction transaction);
  Task<> recover_abandoned_transactions();

  LeaderContext& context_;
  RecordQueues queues_{context_.loop};
  std::size_t waiter_count_ = 0;
  // When a transaction first blocked a request, by its session id and sequence.
  GenerationCache<std::pair<std::uint64_t, std::uint64_t>, std::optional<MonotonicTime>> blocking_since_{
      4096};
  absl::btree_map<TransactionId, MonotonicTime> recovering_;  // With the start of the recovery.
  absl::btree_set<TransactionId> resolving_;
  TaskScope tasks_;
};

}  // namespace shoal
