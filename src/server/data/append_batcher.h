// Orders the appends that reach beyond a file's first chunk (journal/contention.md).
//
// For a batch of appends that carry their content, the leader takes the file's append epoch, writes all of
// the content to the chunks, and then proposes each request with its offset. That entry raises the size and
// has the request's retry record, so an append takes effect once, whichever leaders have staged it. A larger
// append gets the epoch in its turn, and its client writes the chunks. The client keeps its turn while it
// renews the epoch.
#pragma once

#include <set>

#include "server/admission/batch_queues.h"
#include "server/admission/mutation_proposer.h"
#include "server/data/pending_appends.h"
#include "server/data/stripe_gate.h"

namespace shoal {

class AppendBatcher {
 public:
  AppendBatcher(LeaderContext& context, MutationProposer& proposer, StripeGate& stripe_gate,
                PendingAppends& pending_appends);

  // As MutationProposer::propose, for an Append.
  Task<> propose_append(pb::SetRequest& request, std::vector<Bytes> payloads, pb::SetResponse& response);
  // For a request that has waited for its turn. If a client's append has the turn, refuses it with kConflict,
  // on which its sender starts a new request with a new timeout.
  Task<bool> try_defer_request(pb::SetRequest& request, pb::SetResponse& response);
  // Refuses `request` with kConflict, after which its client repeats it.
  Task<> defer_request(pb::SetRequest& request, pb::SetResponse& response);

 private:
  enum class Method : std::uint8_t {
    kDirect,  // One log entry performs or refuses it.
    kStaged,
    kByClient,
  };

  // `file_size` has no value if the inode is not a regular file of this set.
  Method choose_method(const pb::SetRequest& request, const std::vector<Bytes>& payloads,
                       std::optional<std::uint64_t> file_size);
  std::optional<std::uint64_t> find_file_size(InodeId inode_id);

  Task<> process_batch(RequestBatch batch);
  Task<> grant_epoch_to_client(QueuedRequest& item);
  Task<> append_staged(RequestBatch batch);
  // Returns the epoch and the offset of the batch's content.
  Task<Result<pb::StagedAppend>> stage_content(const RequestBatch& batch, MonotonicTime call_start_time);
  Task<Status> propose_item(QueuedRequest& item, std::vector<Bytes> payloads, pb::SetCommand plan);

  LeaderContext& context_;
  MutationProposer& proposer_;
  StripeGate& stripe_gate_;
  PendingAppends& pending_appends_;
  std::set<InodeId> granted_inode_ids_;  // The files in which a client's append has the turn.
  BatchQueues queues_;
};

}  // namespace shoal
