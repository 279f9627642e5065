// The leader's work on later chunks: it carries truncations, fences and removals from an inode to its
// chunks, fences the writes of dead clients, and removes the chunks that outlived their inode.
#pragma once

#include <absl/container/btree_map.h>

#include "base/common/generation_cache.h"
#include "routing/chunk_content.h"
#include "server/data/open_write_deadlines.h"
#include "server/data/pending_appends.h"
#include "server/service/leader_context.h"

namespace shoal {

class ChunkCollector {
 public:
  ChunkCollector(LeaderContext& context, const OpenWriteDeadlines& open_writes,
                 PendingAppends& pending_appends);

  // A delayed request may create a chunk's record after its file was removed, so the file is checked later.
  void record_chunk_changes(const pb::SetRequest& request);
  // Makes the chunk refuse the writes that its file had fenced when the reader fetched its attributes.
  Task<Status> apply_fence(const pb::ReadChunk& read);
  // Starts the work on removed and truncated files before its period ends.
  void request_processing() { processing_requested_.notify_all(); }

 private:
  static constexpr std::size_t kMaxConcurrentFileCount = 8;
  static constexpr std::size_t kMinPartialTrimCount = 65536;

  using SlotsByInode = absl::btree_map<InodeId, SlotSet>;

  // A removal or truncation that every reachable set has applied.
  struct PartialTrim {
    std::optional<std::uint64_t> data_epoch;  // Absent for a removal.
    std::vector<Slot> skipped_slots;          // One of each unreachable set.
  };

  // Removed files have their own task, so that their backlog delays no fence.
  Task<> process_files(bool are_removed);
  Task<Status> process_file(InodeId inode_id, std::string record);
  Task<Status> expire_open_writes(InodeId inode_id, pb::OpenWrites writes);
  Task<Status> expire_append(InodeId inode_id, std::uint64_t epoch);
  // If some owners are unreachable, trims the chunks of the others once, and fails with kUnavailable.
  Task<Status> trim_chunks(pb::TrimChunks trim, IntervalSet chunk_indexes, ChunkClocks& clocks);
  Task<Status> trim_selected_chunks(pb::TrimChunks trim, IntervalSet chunk_indexes,
                                    absl::FunctionRef<bool(Slot)> select_slot, ChunkClocks& clocks);
  Task<Status> trim_slots(pb::TrimChunks trim, SlotSet slots, ChunkClocks& clocks);

  // In chunk_collector_sweep.cc.
  Task<> check_changed_chunks();
  // Finds the chunks that an earlier leader or owner had not checked yet.
  Task<> sweep_chunks();
  Task<> sweep_range(std::string begin, std::string end);
  // Returns the inodes that exist.
  Task<std::vector<InodeId>> remove_chunks_of_missing_inodes(SlotsByInode chunk_slots);
  // Returns true if the inode exists. After a failure, the chunks are checked again later.
  Task<bool> remove_chunks_if_inode_is_missing(InodeId inode_id, SlotSet slots);
  Task<Result<pb::StripeState>> fetch_stripes(InodeId inode_id);

  LeaderContext& context_;
  const OpenWriteDeadlines& open_writes_;
  PendingAppends& pending_appends_;
  SlotsByInode unchecked_slots_;
  GenerationCache<InodeId, PartialTrim> partial_trims_{kMinPartialTrimCount};
  Notifier processing_requested_{context_.loop};
  TaskScope tasks_;
};

}  // namespace shoal
