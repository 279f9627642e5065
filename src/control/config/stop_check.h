// Decides whether servers can be stopped while every Raft group keeps a working majority.
#pragma once

#include <set>
#include <string>

#include "control/config/server_monitor.h"

namespace shoal {

// Fails with kNotPermitted unless set `set_id` has a working majority without `stopped_names`.
Status check_set_survives(const ServerMonitor& monitor, SetId set_id,
                          const std::set<std::string>& stopped_names);

// Checks every group with a member in `stopped_names`. Configuration servers are named by their addresses.
Status check_stop(const ServerMonitor& monitor, const pb::ReplicaStatus& config_leader,
                  const std::set<std::string>& stopped_names);

}  // namespace shoal
