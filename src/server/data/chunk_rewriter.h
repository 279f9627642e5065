// Replaces the blobs of a chunk with one: for a write that finds too many extents, and in the background to
// free the parts of blobs that were overwritten, truncated or punched. Each rewrite reserves its space.
#pragma once

#include "server/admission/record_queues.h"
#include "server/admission/space_gate.h"
#include "state/namespace/extents.h"

namespace shoal {

class ChunkRewriter {
 public:
  ChunkRewriter(LeaderContext& context, SpaceGate& space_gate);

  // Fails with kNoSpace if the zeros between the extents do not fit. `priority` orders the waiting rewrites.
  // `is_writeback` describes the write that needs the defragmentation.
  Task<Status> defragment_chunk(ChunkId chunk_id, Timestamp priority, MonotonicTime call_start_time,
                                bool is_writeback);

 private:
  // One project's compactions of retained chunks on a nearly full set. They free nothing until the project's
  // horizon has reached `last_epoch`.
  struct RetainedCopies {
    std::int64_t byte_count = 0;
    SnapshotEpoch last_epoch = 0;
  };

  Task<> run_compactions();
  Task<Status> compact_chunk(ChunkId chunk_id);
  // Compacts the chunks that a restart, a move or the limit on the number of candidates has left out.
  Task<> run_sweeps();
  Task<> sweep_table(Table table);
  [[nodiscard]] bool is_nearly_full() const;
  // Removes the expired RetainedCopies, and returns true if `byte_count` more are within their limit.
  bool can_copy_retained_bytes(std::int64_t byte_count);

  // Returns the chunk if it is owned and needs a rewrite in `mode`.
  Task<Result<std::optional<pb::Chunk>>> find_rewritable_chunk(ChunkId chunk_id, RewriteMode mode);
  Task<Status> rewrite_chunk(ChunkId chunk_id, RewriteMode mode, Timestamp priority,
                             MonotonicTime call_start_time, bool is_writeback);
  Task<Status> propose_rewrite(ChunkId chunk_id, const pb::Chunk& chunk, std::span<const Interval> ranges);

  LeaderContext& context_;
  SpaceGate& space_gate_;
  RecordQueues queues_{context_.loop};  // One for each chunk, and one for all rewrites.
  absl::btree_set<ChunkId> failed_chunk_ids_;
  absl::btree_map<InodeId, RetainedCopies> retained_copies_;  // By project.
  TaskScope tasks_;
};

}  // namespace shoal
