// The configuration leader's part in changing the members of the store itself.
// Invariant: the members are recorded only in the Raft log, so a backup holds none and restores anywhere.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/runtime/task_scope.h"
#include "control/config/configuration.h"
#include "raft/replica.h"

namespace shoal {

pb::ConfigMembership describe_config_membership(const Replica& replica, const Configuration& configuration);

class StoreMembership {
 public:
  StoreMembership(Transport& transport, Replica& replica);

  // Returns once the change is in this leader's log; it is then neither committed nor complete. Refuses a new
  // server that is not an empty configuration server, and members that would be too few to be safe.
  Task<Status> change_members(pb::SetConfigServers request, bool is_dry_run);
  // Names an unfinished change, each member that runs in another store, and each member whose setting
  // config_servers differs from the members. Adds the diagnostics of the members whose disks hang, which a
  // client's own probe may miss.
  void add_warnings(pb::ClusterStatus& status) const;

 private:
  Task<> poll_settings_periodically();

  Transport& transport_;
  Replica& replica_;
  std::map<Address, std::vector<Address>> configured_addresses_;  // By member.
  std::vector<Address> foreign_addresses_;                        // Of members that run in another store.
  std::map<Address, pb::ReplicaDiagnostics>
      hung_diagnostics_;  // Of members whose last answer had a hung disk.
  TaskScope tasks_;
};

}  // namespace shoal
