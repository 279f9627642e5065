// Commits the renames that replace a file whose link cannot be dropped in the same log entry, mostly because
// its inode is on another set (journal/contention.md).
//
// The leader orders the renames onto one name, so it knows which inode each will replace. It prepares all of
// those link drops at once, and proposes the renames in that order. Each drop is a transaction of its own,
// which only that one proposal can commit: a repetition of the rename may replace another inode.
//
// No queued rename holds the lock of its own inode, because the link drop of its successor needs that lock.
#pragma once

#include "server/admission/batch_queues.h"
#include "server/admission/mutation_proposer.h"

namespace shoal {

class ReplacementBatcher {
 public:
  ReplacementBatcher(LeaderContext& context, MutationProposer& proposer);

  // True if `request` asks for a link drop, or would overtake the queued renames onto its name.
  [[nodiscard]] bool should_queue(const pb::SetRequest& request) const;
  // Requires should_queue(request).
  Task<pb::SetResponse> submit_request(const pb::SetRequest& request);

 private:
  // Logs kConflict, on which the client repeats the rename without the lock of its inode.
  Task<pb::SetResponse> refuse_request(pb::SetRequest request);
  Task<> process_batch(RequestBatch batch);
  // Proposes `item` once `is_predecessor_proposed` is true, and leaves it queued otherwise.
  Task<Status> replace_entry(QueuedRequest& item, InodeId dropped_id, Future<bool> is_predecessor_proposed,
                             Promise<bool> is_proposed);
  Task<Status> prepare_link_drop(QueuedRequest& item, pb::LinkDrop& drop);
  // `outcome` is that of the proposal, or empty if there was none.
  void resolve_link_drop(const pb::LinkDrop& drop, const pb::Outcome& outcome);

  LeaderContext& context_;
  MutationProposer& proposer_;
  TaskScope resolutions_;
  BatchQueues queues_;
};

}  // namespace shoal
