// Orders the appends that reach beyond a file's first chunk (journal/contention.md).
//
// For a batch of appends that carry their content, the leader takes the file's append epoch, writes all of
// the content to the chunks, and then proposes each request with its offset. That entry raises the size and
// has the request's retry record, so an append takes effect once, whichever leaders have staged it. A larger
// append gets the epoch in its turn, and its client writes the chunks.
#pragma once

#include "server/batch_queues.h"
#include "server/mutation_proposer.h"
#include "server/stripe_gate.h"

namespace shoal {

class AppendBatcher {
 public:
  AppendBatcher(LeaderContext& context, MutationProposer& proposer, StripeGate& stripe_gate);

  // As MutationProposer::propose, for an Append.
  Task<> propose_append(pb::SetRequest& request, std::vector<Bytes> payloads, pb::SetResponse& response);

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
  // Returns 0 if no append is pending.
  std::uint64_t get_pending_epoch(InodeId inode_id);

  Task<> process_batch(RequestBatch batch);
  Task<> grant_epoch_to_client(QueuedRequest& item);
  Task<> append_staged(RequestBatch batch);
  // Returns the epoch and the offset of the batch's content.
  Task<Result<pb::StagedAppend>> stage_content(const RequestBatch& batch);
  Task<Status> propose_item(QueuedRequest& item, std::vector<Bytes> payloads, pb::SetCommand plan);

  LeaderContext& context_;
  MutationProposer& proposer_;
  StripeGate& stripe_gate_;
  BatchQueues queues_;
};

}  // namespace shoal
