// Sends a session's renewals and releases of logged leases, and keeps it reachable by the next leaders of its
// grantors.
#pragma once

#include <map>

#include "base/runtime/async.h"
#include "routing/router.h"

namespace shoal {

class LeaseRenewer {
 public:
  LeaseRenewer(Transport& transport, Router& router, std::uint64_t session_id)
      : transport_(transport), router_(router), session_id_(session_id) {}

  // Moves the queued releases of the set into the result.
  pb::RenewLeases::Holder make_renewal(SetId set_id);
  // Renews the session at the set. A successful reply has one watch_renewals.
  Task<SetReply> renew_leases(SetId set_id, pb::RenewLeases::Holder holder);

  // After `delay`, `release` travels with the next mutation or renewal to the file's owner. If there is none
  // for kLeaseRenewalPeriod, it causes a renewal. It replaces the file's queued release.
  void queue_release(const pb::LeaseRelease& release, Duration delay = 0s);
  // Returns false if the file has no queued release.
  bool cancel_release(InodeId inode_id);
  void attach_releases(Slot slot, pb::SetRequest& mutation);
  // Sends all queued releases, and waits a short time for the replies.
  Task<> flush_releases();

  // Tells every member of the set which connection is the session's, at most once in `period`. A new
  // leader can then recall the session's leases before the session has found it, unless it has restarted.
  void announce_session(SetId set_id, Duration period = 10s);
  // The same for the leader that inherits leases in a planned change.
  void contact_leader(SetId set_id);

 private:
  using ReleaseList = google::protobuf::RepeatedPtrField<pb::LeaseRelease>;

  struct QueuedRelease {
    pb::LeaseRelease release;
    MonotonicTime due_time;
  };

  void take_releases(SetId set_id, ReleaseList& releases);
  [[nodiscard]] bool has_release_due_by(SetId set_id, MonotonicTime time) const;
  Task<bool> send_releases(SetId set_id, MonotonicTime max_due_time);
  Task<> send_overdue_releases();
  Task<> send_announcement(SetId set_id);

  Transport& transport_;
  Router& router_;
  std::uint64_t session_id_;
  // By the owner at the time of queueing. The next owner of a moved slot lets those leases expire.
  std::map<SetId, std::map<InodeId, QueuedRelease>> releases_;
  std::map<SetId, MonotonicTime> announcement_times_;
  TaskScope tasks_;
  TaskScope release_task_;
};

}  // namespace shoal
