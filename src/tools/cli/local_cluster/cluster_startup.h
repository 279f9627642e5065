// Brings nodes of a local cluster from stopped to serving.
#pragma once

#include "tools/cli/local_cluster/node_processes.h"

namespace shoal {

// Starts those of `nodes` that are not running, adds to the volume (creating it if necessary) the servers
// that `settings` does not count as added, and waits until the volume serves. Updates and saves `settings`.
// Returns the number of started processes. After an error, SIGINT or SIGTERM, none of them is left.
Result<std::size_t> start_cluster_nodes(const ClusterDirectory& directory, ClusterSettings& settings,
                                        std::vector<LocalNode> nodes, Duration timeout);

}  // namespace shoal
