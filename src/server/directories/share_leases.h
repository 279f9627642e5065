// The home's part of a wide directory's times. Their source (protocol/share_lease_rules.h) is logged in the
// inode, and each change of it recalls the read leases on the directory's attributes.
//
// - kInode: the home holds the lease on all shares. A set grants it by ending its attachment
//   (state/namespace/wide_directories.h), and its next request to attach is the recall.
// - kSoleWriter: that lease exempts one session. It follows two recalls in a row by that session.
// - kShares: any set may attach. A read acquires the lease, from the attached sets alone, unless the last
//   leases were short. Exact times then need a poll (server/directories/directory_time_collector.h).
//
// Invariants:
// - From the start of an acquisition to the end of its lease, only the sole writer gets an attachment.
// - An attachment raises its set's clock to the home's, so a change after the lease advances the times.
#pragma once

#include <map>
#include <memory>

#include "protocol/share_lease_rules.h"
#include "server/directories/attached_shares.h"
#include "server/directories/directory_copy.h"
#include "server/directories/share_activity.h"
#include "server/leases/lease_manager.h"
#include "server/service/leader_context.h"

namespace shoal {

class ShareLeases {
 public:
  struct UpdateState;
  // No other update of its directory starts while it exists.
  using Update = std::shared_ptr<UpdateState>;

  ShareLeases(LeaderContext& context, LeaseManager& leases) : context_(context), leases_(leases) {}

  // True for a wide directory without a lease, if one would probably last.
  bool should_acquire(const pb::Attributes& attributes);
  // Waits for the update in progress, or else acquires the lease. Fails with kUnavailable.
  Task<Status> join_acquisition(InodeId directory_id);
  void record_poll(InodeId directory_id, Timestamp last_change);

  // Records the attachment, and describes it in `response`. Otherwise call update_for_change and try again.
  bool try_attach(const pb::FetchDirectory& request, pb::SetResponse& response);
  Task<Status> update_for_change(const pb::FetchDirectory& request);

  // The pointer is valid until the next call.
  const DirectoryCopy* find_current_copy(InodeId directory_id);
  // Does nothing if a listing of the shares is cheaper.
  Task<> update_copy(const pb::ListDirectoryCopy& request);

  // Returns the wide directory whose attributes `request` changes, if its timestamp must exceed those of the
  // shares' changes, and otherwise 0.
  InodeId find_ordered_directory(const pb::SetRequest& request);
  // Acquires the lease for such a request, and keeps it while `guard` exists.
  Task<Status> hold_lease(InodeId directory_id, const pb::SetRequest& request, Update& guard);

 private:
  struct Directory {
    ShareActivity activity;
    AttachedShares attached_shares;
  };

  // Both treat a missing directory as a narrow one. After a failed read, the replica sends no result.
  pb::DirectoryState get_directory_state(InodeId directory_id);
  TimeSource get_source(InodeId directory_id);

  Update start_update(InodeId directory_id);
  // Waits for the update in progress, or else runs `task` as one. The end of the wait does not cancel it.
  Task<Status> join_update(InodeId directory_id, Task<Status> task);
  Task<Status> log_lease(InodeId directory_id, pb::ShareLease::State state, std::uint64_t writer_id = 0,
                         Timestamp modified_at = 0);
  Task<Status> acquire_lease(InodeId directory_id, bool makes_copy = false);
  DirectoryCopy* find_copy(InodeId directory_id);
  Task<Status> release_lease(InodeId directory_id, std::uint64_t session_id);
  Task<Status> recall_sole_writer(InodeId directory_id);

  [[nodiscard]] Timestamp get_acquired_at() const { return context_.state.get_identity().last_acquired_at(); }

  LeaderContext& context_;
  LeaseManager& leases_;
  GenerationCache<InodeId, Directory> directories_{16384};
  GenerationCache<InodeId, DirectoryCopy> copies_{256};  // As of their last acquisitions.
  std::map<InodeId, UpdateState*> updates_;
  TaskScope tasks_;
};

}  // namespace shoal
