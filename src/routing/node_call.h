// Calls of Service::kNode.
#pragma once

#include "proto/config.pb.h"
#include "rpc/transport.h"
#include "runtime/task.h"

namespace shoal {

// Sends one request to one storage or configuration server.
Task<Result<pb::NodeResponse>> call_node(Transport& transport, Address address, pb::NodeRequest request,
                                         Duration timeout);
Task<Result<pb::NodeStatus>> fetch_node_status(Transport& transport, Address address, Duration timeout);

}  // namespace shoal
