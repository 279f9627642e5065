// Calls of Service::kNode.
#pragma once

#include <vector>

#include "proto/config.pb.h"
#include "rpc/transport.h"
#include "runtime/task.h"

namespace shoal {

// Sends one request to one storage or configuration server.
Task<Result<pb::NodeResponse>> call_node(Transport& transport, Address address, pb::NodeRequest request,
                                         Duration timeout, Channel channel = Channel::kDefault);
Task<Result<pb::NodeStatus>> fetch_node_status(Transport& transport, Address address, Duration timeout,
                                               Channel channel = Channel::kDefault);
// The results have the order of `addresses`.
Task<std::vector<Result<pb::NodeStatus>>> fetch_node_statuses(Transport& transport,
                                                              std::vector<Address> addresses,
                                                              Duration timeout);

}  // namespace shoal
