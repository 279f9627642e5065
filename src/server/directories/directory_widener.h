// The leader's part in widening (see state/namespace/wide_directories.h). It widens its own directories once
// they are large or many sessions add entries at once, and copies this set's share of other sets'
// directories.
#pragma once

#include <absl/container/btree_map.h>

#include "server/leases/lease_manager.h"
#include "server/leases/short_lease_manager.h"
#include "server/service/leader_context.h"

namespace shoal {

class DirectoryWidener {
 public:
  // A narrow directory is widened once this many sessions wait for an insertion into it.
  static constexpr std::size_t kContendingSessionCount = 32;

  // While it exists, its request's session waits for an insertion, if the request makes one.
  class PendingInsertion {
   public:
    PendingInsertion(DirectoryWidener& widener, const pb::SetRequest& request);
    PendingInsertion(const PendingInsertion&) = delete;
    PendingInsertion& operator=(const PendingInsertion&) = delete;
    ~PendingInsertion();

    [[nodiscard]] bool is_contended() const { return is_contended_; }
    // Returns once the directory is frozen, or after a short timeout. A file that was created meanwhile
    // would delay the widening, and keep its inode on this set for good.
    Task<> wait_for_freeze();

   private:
    DirectoryWidener& widener_;
    InodeId directory_id_;  // 0 if the request inserts nothing into a narrow directory.
    std::uint64_t session_id_;
    bool is_contended_ = false;
  };

  DirectoryWidener(LeaderContext& context, LeaseManager& leases, ShortLeaseManager& short_leases);

  // Starts the widenings that the state calls for. Cheap if there is no new one.
  void start_pending_widenings();

  // Copies one page, and sets the cursor of the next in `response`.
  Task<Status> pull_entries(const pb::SetRequest& request, pb::SetResponse& response);

 private:
  struct RecentWriters {
    absl::InlinedVector<std::uint64_t, 1> session_ids;  // The first few.
    std::uint64_t last_session_id = 0;
    std::size_t change_count = 0;  // Of last_session_id.
    MonotonicTime last_insertion_time;
  };

  // Returns true once many sessions have kept taking turns at inserting into the directory.
  bool count_writer(InodeId directory_id, std::uint64_t session_id);
  void start_widening(InodeId directory_id);
  void remove_freeze_deadline(InodeId directory_id);
  Task<> widen_directory(InodeId directory_id);
  Task<Status> run_attempt(InodeId directory_id);
  Task<Status> freeze_directory(InodeId directory_id);
  Task<> wait_for_all_sets();
  // Fails with kCorruption unless the sets have copied as many entries as the directory's inode counts.
  Task<Status> copy_directory(InodeId directory_id, std::uint32_t attempt_index);
  // Both return the number of copied entries.
  Task<Result<std::uint64_t>> copy_entries(InodeId directory_id, std::uint32_t attempt_index, SlotSet slots,
                                           pb::ListingCursor start);
  Task<Result<std::uint64_t>> copy_share(InodeId directory_id, std::uint32_t attempt_index, SlotSet slots,
                                         pb::ListingCursor start);
  // Returns once every replica of every set has its share of the directory's former narrow entries.
  Task<> wait_until_replicated();
  Task<> run_replication_checks();
  Task<Status> remove_obsolete_entries(InodeId directory_id);
  Task<Status> revoke_entry_leases(InodeId directory_id);
  Task<Status> abort_attempt(InodeId directory_id, std::uint32_t attempt_index);
  Task<> abort_after_timeout(InodeId directory_id, std::uint32_t attempt_index);

  LeaderContext& context_;
  LeaseManager& leases_;
  ShortLeaseManager& short_leases_;
  // With the number of pages that have been copied.
  absl::btree_map<InodeId, std::uint64_t> active_widenings_;
  bool is_pinging_sets_ = false;
  Notifier sets_answered_;
  std::vector<Promise<bool>> replication_waiters_;  // For the next id of check_replication.
  bool is_checking_replication_ = false;
  // For the widenings that have not yet frozen their directories, when wait_for_freeze times out.
  absl::btree_map<InodeId, MonotonicTime> freeze_deadlines_;
  Notifier freeze_deadline_removed_;
  // By directory and then by session.
  absl::btree_map<InodeId, absl::btree_map<std::uint64_t, std::uint32_t>> pending_insertion_counts_;
  GenerationCache<InodeId, RecentWriters> recent_writers_{4096};
  TaskScope tasks_;
};

}  // namespace shoal
