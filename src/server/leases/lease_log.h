// The leader's proposals of lease records; see state/namespace/lease_records.h.
#pragma once

#include <set>
#include <span>

#include "server/service/leader_context.h"

namespace shoal {

class LeaseLog {
 public:
  explicit LeaseLog(LeaderContext& context) : context_(context) {}

  // True if every successor will find a record that covers `sequence`, unless its holder releases it.
  [[nodiscard]] bool is_logged(LeaseRecordId id, std::uint64_t sequence = 0) const;
  Task<Status> add_record(LeaseRecordId id, std::uint64_t sequence = 0);
  // Has no effect on a set that is out of space.
  void start_adding_record(LeaseRecordId id, std::uint64_t sequence);
  // Logs the releases of holders, or the leader's own for leases that have expired. Each has a holder_id.
  void start_releases(std::span<const pb::LeaseRelease> releases, Urgency urgency);

 private:
  Task<> propose_releases(pb::SetCommand command, Urgency urgency);

  LeaderContext& context_;
  std::multiset<LeaseRecordId> added_ids_;     // Of the proposals in progress.
  std::multiset<LeaseRecordId> released_ids_;  // The same.
  TaskScope tasks_;
};

pb::LeaseRelease make_release(LeaseRecordId id, std::uint64_t sequence, bool keeps_watch = false);

}  // namespace shoal
