// What the parts of a set's leader share. It and they exist for one term, so their tasks end with it.
#pragma once

#include <map>
#include <vector>

#include "base/runtime/async.h"
#include "raft/replicated_log.h"
#include "routing/retry_id_allocator.h"
#include "routing/router.h"
#include "server/admission/request_deadlines.h"
#include "server/admission/space_budget.h"
#include "server/service/position_tracker.h"
#include "server/service/set_state_machine.h"

namespace shoal {

struct LeaderContext {
  LeaderContext(SetStateMachine& machine, ReplicatedLog& replicated_log, Transport& transport,
                VolumeLayout& volume_layout);

  // Makes the router's requests carry the set's clock and position, so that their effects follow its
  // commands.
  void publish_clock();

  // False from a revival until the log records that no other set owns a slot that the state has.
  [[nodiscard]] bool is_ownership_verified();
  // Also waits while is_suspended or has_lost_witness.
  Task<> wait_for_verified_ownership();
  // True from an uncertain election until the end of its check for losses, or the fence of its recovery.
  [[nodiscard]] bool has_unchecked_election() const;
  // True from a revival until its recovery has fenced every intact set and then this one.
  [[nodiscard]] bool is_awaiting_recovery() const;
  // True until a recovery ends. The set then serves no client, frees no file and copies no slot.
  [[nodiscard]] bool is_fenced() const;
  Task<> wait_until_unfenced();

  // Returns the state machine's response, or the log's error as its outcome. A command that depends on the
  // ownership of slots first waits until that is verified, and so does call_mutation.
  Task<pb::SetResponse> propose(pb::SetCommand& command, std::vector<Bytes> payloads = {},
                                Urgency urgency = Urgency::kImmediate);
  // The two halves of propose, for a caller that saves its coroutine frame.
  Future<Result<std::any>> start_proposal(pb::SetCommand& command, std::vector<Bytes> payloads,
                                          Urgency urgency, MonotonicTime deadline = MonotonicTime::max());
  static void take_response(Result<std::any> result, pb::SetResponse& response);
  // Proposes the leader's own work, which applies only if the set then owns `slot`.
  Task<Status> propose_for_slot(Slot slot, pb::SetCommand command, std::vector<Bytes> payloads = {},
                                Urgency urgency = Urgency::kImmediate);
  // Sends the leader's own mutation to the owner of `slot`, with a retry id.
  Task<SetReply> call_mutation(Slot slot, pb::SetRequest request, std::vector<Bytes> payloads = {});
  // Returns the order of `request` among those that wait: the start of its operation, and 0 for a read.
  [[nodiscard]] Timestamp get_priority(const pb::SetRequest& request) const;
  // Depends on the wall clocks, so it must not decide safety.
  [[nodiscard]] Duration estimate_age(Timestamp timestamp) const;

  EventLoop& loop;
  SetState& state;
  const MoveState& moves;
  ReplicatedLog& log;
  VolumeLayout& layout;
  Router router;
  PositionTracker positions{state, log, router.get_positions()};
  Notifier command_applied;
  RequestDeadlines deadlines{loop};
  SpaceBudget space_budget;
  RetryIdAllocator retry_ids{loop.generate_random()};
  // By source: the slots that this set has taken over, and when the source last redirected clients.
  std::map<SetId, std::pair<SlotSet, MonotonicTime>> source_contacts;
  // The grace period of unlinked files counts from here: the start of the term, or GarbageCollector's last
  // sample at which no read was answered or a queue may have delayed renewals.
  MonotonicTime renewals_blocked_at = loop.now();
  std::uint64_t verified_revival_version = 0;  // Caches the record for is_ownership_verified.
  // A suspended leader serves no client and changes no slot's records, so it logs no expiry. It resumes only
  // for a recovery, which evicts all clients. Otherwise a new SetLeader replaces it, as after a failover.
  bool is_suspended = has_unchecked_election();
  // Such a leader logs no expiry either, and never serves a client again. See WitnessLease.
  bool has_lost_witness = false;
};

}  // namespace shoal
