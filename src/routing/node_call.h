// Calls of Service::kNode.
#pragma once

#include <vector>

#include "base/runtime/task.h"
#include "proto/config.pb.h"
#include "rpc/transport.h"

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
// As fetch_node_statuses, for a few servers. Each also calls the others, and sets unreachable_addresses.
Task<std::vector<Result<pb::NodeStatus>>> probe_node_links(Transport& transport,
                                                           std::vector<Address> addresses, Duration timeout);
bool can_reach_address(const pb::NodeStatus& probed_node, const Address& address);

}  // namespace shoal
