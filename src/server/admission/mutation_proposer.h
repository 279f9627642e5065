// Takes a mutation through the log: it waits for admission, recalls leases, attaches to directories,
// defragments chunks, and proposes again when the state machine finds that the mutation is blocked after all.
//
// A refusal that tells the client that the mutation did not happen is logged too. Otherwise a delayed
// duplicate of the request could still take effect. kDirectoryIsWide is not, since a directory stays wide.
// Neither is a refusal for lack of space, if the RefusalFence can stop the duplicates.
#pragma once

#include "server/admission/refusal_fence.h"
#include "server/admission/request_gate.h"
#include "server/admission/space_gate.h"
#include "server/data/chunk_rewriter.h"
#include "server/data/open_write_deadlines.h"
#include "server/directories/attachment_fetcher.h"
#include "server/leases/lease_manager.h"
#include "server/leases/short_lease_manager.h"
#include "server/service/leader_context.h"

namespace shoal {

class MutationProposer {
 public:
  MutationProposer(LeaderContext& context, RequestGate& gate, SpaceGate& space_gate, LeaseManager& leases,
                   ShortLeaseManager& short_leases, OpenWriteDeadlines& open_writes)
      : context_(context),
        gate_(gate),
        space_gate_(space_gate),
        leases_(leases),
        short_leases_(short_leases),
        open_writes_(open_writes),
        attachments_(context) {}

  // Replaces `response`. Does not change `request`, which the command borrows. The command starts as
  // a copy of `plan`, which has no request.
  Task<> propose(pb::SetRequest& request, std::vector<Bytes> payloads, pb::SetResponse& response,
                 Urgency urgency = Urgency::kImmediate, const pb::SetCommand* plan = nullptr);
  [[nodiscard]] std::uint64_t get_leader_token() const { return refusals_.get_token(); }

 private:
  // Returns false if the refusal has to be logged. Otherwise replies with it, or redirects the request.
  bool try_refuse_unlogged(const pb::SetRequest& request, ErrorCode code, pb::SetResponse& response);
  Task<Status> prepare_command(pb::SetCommand& command, RecordQueues::Ticket& lock_ticket,
                               LeaseManager::RevocationList& revocations, pb::Outcome& layout_refusal);

  void join_chunk_queue(const pb::SetRequest& request, const std::vector<Bytes>& payloads, bool is_fragmented,
                        RecordQueues::Ticket& ticket);

  LeaderContext& context_;
  RequestGate& gate_;
  SpaceGate& space_gate_;
  LeaseManager& leases_;
  ShortLeaseManager& short_leases_;
  OpenWriteDeadlines& open_writes_;
  AttachmentFetcher attachments_;
  RefusalFence refusals_{context_};
  RecordQueues fragmented_chunks_{context_.loop};  // The writers of a chunk, since one found it fragmented.
  ChunkRewriter chunk_rewriter_{context_, space_gate_};
  Notifier proposal_finished_{context_.loop};
  std::int64_t proposed_bytes_ = 0;  // The reservations of the commands that are in the log and not applied.
};

}  // namespace shoal
