// Sends read_batch requests, and gives their records to the session's ShortLeaseCache and DirectoryContents.
//
// It keeps the other parts of each inode with their version, and never invalidates them: they are returned
// only while leased attributes show that version.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/runtime/async.h"
#include "client/cache/short_lease_cache.h"
#include "client/walk/walk_profile.h"

namespace shoal {

class Session;

class BatchFetcher {
 public:
  struct PrefetchedInode {
    const pb::Attributes& attributes;
    const pb::InodeDetails& details;
  };

  explicit BatchFetcher(Session& session);

  void start_batch(InodeId directory_id, std::vector<DirectoryEntry> entries, const WalkProfile& profile,
                   MonotonicTime request_time);
  // For all `entry_count` entries of a narrow directory, and the files among them that are on its set.
  void start_directory_batch(InodeId directory_id, std::uint32_t entry_count);
  // Returns early if a set is slow, so that it does not delay the lookups on the others for long.
  Task<> wait_for_batch(MonotonicTime request_time);
  // The references are valid until the session's leases are next used.
  std::optional<PrefetchedInode> find_inode(InodeId inode_id);

 private:
  struct StoredInode {
    Timestamp version = 0;
    pb::InodeDetails details;
  };

  // Removed, and so cancelled, when its leases expire.
  struct Batch {
    MonotonicTime request_time;
    absl::flat_hash_map<InodeId, StoredInode> inodes;
    TaskScope task;
  };

  // If `directory_id` is 0, only the inodes of `entries` are requested.
  void add_batch(InodeId directory_id, std::vector<DirectoryEntry> entries, pb::ReadBatch read,
                 MonotonicTime request_time);
  Task<> fetch_batch(Batch& batch, InodeId directory_id, std::vector<DirectoryEntry> entries,
                     pb::SetRequest request);
  void store_details(Batch& batch, SetReply& reply);
  void store_leases(const std::vector<SetReply>& replies, ShortLeaseCache::RequestStart start);
  Task<> remove_expired_batches();

  Session& session_;
  Notifier batch_finished_;
  std::deque<Batch> batches_;  // The oldest first.
  TaskScope removal_task_;
};

}  // namespace shoal
