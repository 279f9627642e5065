// The home's leases on all shares of a wide directory. Under one, the inode's times are exact, so a stat
// needs no other set, and read leases answer it. A lease may exempt one session, the sole writer. That one
// knows its own changes, so the times are exact for it alone.
//
// A set grants the lease by ending its attachment (state/namespace/wide_directories.h), and its next request
// to attach is the recall. Both sides log the lease, so it has no term and no renewal.
//
// Invariants:
// - From the start of an acquisition to the end of its lease, only the sole writer gets an attachment.
// - A lease ends only once no read lease has the attributes with it.
// - A change after the lease advances the times beyond those that the sole writer has reported. The recall
//   reads every set's clock, or else waits until get_max_writer_timestamp.
#pragma once

#include <map>
#include <set>

#include "server/leases/lease_manager.h"
#include "server/service/leader_context.h"

namespace shoal {

// Raises the clock of every share holder to `min_clock`. Each reply has that set's last change.
Task<Result<std::vector<SetReply>>> poll_shares(Router& router, InodeId directory_id, Timestamp min_clock);
pb::Decision find_last_change(const std::vector<SetReply>& share_replies);

class ShareLeases {
 public:
  ShareLeases(LeaderContext& context, LeaseManager& leases) : context_(context), leases_(leases) {}

  // Tries to acquire a lease in the background. `writer_id` is its sole writer, or 0.
  void start_acquisition(InodeId directory_id, std::uint64_t writer_id);
  // Cancels an acquisition that conflicts with a change by the session. If it returns false, call
  // recall_lease and try again.
  bool try_admit_change(InodeId directory_id, std::uint64_t session_id);
  // Includes a lease that is being acquired.
  bool is_sole_writer(InodeId directory_id, std::uint64_t session_id);
  // True if a session other than `session_id` may have reported times that exceed this set's clock.
  bool has_other_writer(InodeId inode_id, std::uint64_t session_id);
  // Ends the lease, or waits for the update that is in progress.
  Task<Status> recall_lease(InodeId directory_id);

 private:
  struct Acquisition {
    std::uint64_t writer_id = 0;
    bool is_cancelled = false;
  };

  // Returns an empty lease if the directory is missing. After a failed read, the replica sends no result.
  pb::ShareLease get_lease(InodeId directory_id);
  Task<Status> acquire_lease(InodeId directory_id);
  Task<Status> log_lease(InodeId directory_id, pb::ShareLease lease, pb::ShareLease::State state,
                         Timestamp modified_at = 0);
  // Returns once the present read leases on the directory's attributes have been released or have expired.
  Task<> end_attribute_leases(InodeId directory_id);
  // The directory is in `updating_ids_` while the result exists.
  std::shared_ptr<void> start_update(InodeId directory_id);

  LeaderContext& context_;
  LeaseManager& leases_;
  std::map<InodeId, Acquisition> acquisitions_;
  std::set<InodeId> updating_ids_;
  Notifier update_finished_{context_.loop};
  TaskScope tasks_;
};

}  // namespace shoal
