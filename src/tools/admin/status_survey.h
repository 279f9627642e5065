// Assembles the status of a cluster from its storage servers, for when the configuration store is down.
#pragma once

#include <vector>

#include "base/runtime/task.h"
#include "proto/config.pb.h"
#include "rpc/transport.h"

namespace shoal {

// The result lacks what only the store knows: the volume record, spares, targets and moves. Its
// config_version is the layout's version. `timeout` applies to each of two rounds of requests.
Task<Result<pb::ClusterStatus>> survey_servers(Transport& transport, std::vector<Address> seed_addresses,
                                               Duration timeout);

// Returns what each configuration server says of itself, which needs no leader.
Task<std::vector<pb::MemberStatus>> survey_config_servers(Transport& transport,
                                                          std::vector<Address> addresses);

}  // namespace shoal
