// Presents the status of a cluster.
#pragma once

#include "proto/config.pb.h"
#include "tools/cli/output.h"

namespace shoal {

// A status without config_replica comes from the storage servers, while the configuration store is down.

// "no_volume", "recovering", "unavailable", "degraded" or "healthy".
std::string get_health_name(const pb::ClusterStatus& status);

bool is_store_healthy(const pb::ClusterStatus& status);
// Returns a message for each member of the store that answers its leader, but cannot write its log.
std::vector<std::string> describe_stalled_store_members(const pb::ClusterStatus& status);
Json to_json(const pb::ClusterStatus& status);
// At most 24 lines, whatever the size of the cluster.
void print_status_summary(const pb::ClusterStatus& status);
void print_set_table(const pb::ClusterStatus& status);
void print_server_table(const pb::ClusterStatus& status);

}  // namespace shoal
