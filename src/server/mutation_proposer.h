// Takes a mutation through the log: it waits for admission, recalls leases, attaches to directories,
// defragments chunks, and proposes again when the state machine finds that the mutation is blocked after all.
//
// A refusal that tells the client that the mutation did not happen is logged too. Otherwise a delayed
// duplicate of the request could still take effect. kDirectoryIsWide is not, since a directory stays wide.
#pragma once

#include <absl/container/btree_set.h>

#include "server/attachment_fetcher.h"
#include "server/leader_context.h"
#include "server/lease_manager.h"
#include "server/request_gate.h"

namespace shoal {

class MutationProposer {
 public:
  MutationProposer(LeaderContext& context, RequestGate& gate, LeaseManager& leases)
      : context_(context), gate_(gate), leases_(leases), attachments_(context) {}

  // Replaces `response`. Does not change `request`, which the command borrows. The command starts as
  // a copy of `plan`, which has no request.
  Task<> propose(pb::SetRequest& request, std::vector<Bytes> payloads, pb::SetResponse& response,
                 Urgency urgency = Urgency::kImmediate, const pb::SetCommand* plan = nullptr);

 private:
  Task<Status> prepare_command(pb::SetCommand& command, RecordQueues::Ticket& lock_ticket,
                               LeaseManager::RevocationList& revocations, pb::Outcome& layout_refusal);

  void join_chunk_queue(const pb::SetRequest& request, const std::vector<Bytes>& payloads, bool is_fragmented,
                        RecordQueues::Ticket& ticket);
  Task<Status> defragment(const pb::SetRequest& request);
  Task<Status> rewrite_chunk(InodeId inode_id, ChunkIndex chunk_index);

  LeaderContext& context_;
  RequestGate& gate_;
  LeaseManager& leases_;
  AttachmentFetcher attachments_;
  RecordQueues fragmented_chunks_{context_.loop};  // The writers of a chunk, since one found it fragmented.
  absl::btree_set<std::pair<InodeId, ChunkIndex>> chunks_being_rewritten_;
};

}  // namespace shoal
