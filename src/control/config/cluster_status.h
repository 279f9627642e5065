// Builds the status that administrators see from the configuration and the heartbeats. It asks no server.
#pragma once

#include <vector>

#include "control/config/server_monitor.h"

namespace shoal {

pb::ClusterStatus build_cluster_status(const ServerMonitor& monitor,
                                       const std::vector<pb::MoveProgress>& moves);

}  // namespace shoal
