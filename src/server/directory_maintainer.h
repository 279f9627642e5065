// The leader's work on directories: it widens those that have grown, takes this set's share of another
// set's widening directory, and reports changes of wide directories to their homes.
#pragma once

#include <absl/container/btree_set.h>

#include "server/leader_context.h"
#include "server/lease_manager.h"

namespace shoal {

class DirectoryMaintainer {
 public:
  DirectoryMaintainer(LeaderContext& context, LeaseManager& leases) : context_(context), leases_(leases) {}

  // Starts the work that the state calls for. Cheap if there is none.
  void start_pending_work();

  Task<Status> pull_entries(const pb::SetRequest& request);

 private:
  void start_widening(InodeId directory_id);
  Task<> widen(InodeId directory_id);
  Task<Status> try_widening(InodeId directory_id);
  Task<> report_changes();
  Task<> send_changes(std::multimap<Slot, pb::DirectoryTime> times);

  LeaderContext& context_;
  LeaseManager& leases_;
  absl::btree_set<InodeId> active_widenings_;
  bool is_reporting_ = false;
  TaskScope tasks_;
};

}  // namespace shoal
