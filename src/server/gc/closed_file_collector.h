// Removes an unlinked file before its grace period ends, once every session that may have it open has
// answered that it does not. A session that stays silent leaves the file to the GarbageCollector. See
// journal/full-volume.md.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <span>

#include "server/gc/chunk_collector.h"
#include "server/gc/file_use_log.h"
#include "server/gc/garbage_collector.h"
#include "server/projects/quota_gate.h"

namespace shoal {

// Returns about the space that a file with `content_bytes` takes, with its records and its padding.
constexpr std::int64_t estimate_stored_bytes(std::uint64_t content_bytes) {
  return static_cast<std::int64_t>(content_bytes + std::min(content_bytes / 16, 4 * kKiB) + 256);
}

// An estimate of the space of files whose inodes are on one set.
struct FileSpace {
  std::int64_t first_chunk_bytes = 0;  // On that set.
  std::int64_t striped_bytes = 0;      // Spread over all sets.
  std::int64_t record_bytes = 0;       // Of the inodes, in the index.

  FileSpace& operator+=(const FileSpace& other) {
    first_chunk_bytes += other.first_chunk_bytes;
    striped_bytes += other.striped_bytes;
    record_bytes += other.record_bytes;
    return *this;
  }
};

// Returns the part of `space` that the set of `state` holds, if it has the first chunks.
std::int64_t estimate_local_bytes(const SetState& state, const FileSpace& space);

class ClosedFileCollector {
 public:
  ClosedFileCollector(LeaderContext& context, Transport& transport, const FileUseLog& uses,
                      GarbageCollector& garbage_collector, ChunkCollector& chunk_collector,
                      QuotaGate& quota_gate);

  void renew_handles(const pb::InodeList& inodes);
  void record_closed_files(const pb::HandlePoll& answer);
  // Returns the space that is about to become usable: that of unlinked files that no session renews, and of
  // files whose removal may not have reached every chunk and member.
  FileSpace estimate_pending_space();

 private:
  struct Orphan {
    Timestamp unlinked_at = 0;
    MonotonicTime found_at;
    MonotonicTime open_until;  // The next renewal is due by then.
    MonotonicTime next_poll_time;
    FileSpace space;
    bool is_striped = false;
    ProjectId project_id = kNoProject;
  };
  struct Poll {
    std::uint64_t session_id = 0;
    MonotonicTime sent_at;
  };
  using InodeAndSession = std::pair<InodeId, std::uint64_t>;

  Task<> run_rounds();
  // Reads a batch of new orphan records. Returns true if more may follow.
  bool find_orphans();
  void expire_recent_removals();
  Task<> forget_removed_orphans();
  // Updates unlinked_space_. Returns no orphan if their space is not worth the polls.
  std::vector<InodeId> select_candidates();
  // Polls the sessions that may have one of `candidates` open, and returns the other candidates.
  std::vector<InodeId> poll_sessions(std::vector<InodeId> candidates);
  Task<> remove_orphans(std::vector<InodeId> inode_ids);
  void record_removals(std::span<const InodeId> inode_ids);

  LeaderContext& context_;
  Transport& transport_;
  GarbageCollector& garbage_collector_;
  ChunkCollector& chunk_collector_;
  QuotaGate& quota_gate_;
  const FileUseLog& uses_;
  absl::btree_map<InodeId, Orphan> orphans_;
  std::string cursor_ = make_key(Table::kOrphan);
  Timestamp scanned_clock_ = 0;     // No record followed the cursor at this clock value.
  Timestamp last_acquired_at_ = 0;  // Acquired slots bring records before the cursor.
  absl::btree_map<std::uint64_t, Poll> polls_;
  absl::btree_map<InodeAndSession, MonotonicTime> closed_times_;  // The session's uses until then are over.
  FileSpace unlinked_space_;
  std::deque<std::pair<MonotonicTime, FileSpace>> recent_removals_;
  TaskScope tasks_;
};

}  // namespace shoal
