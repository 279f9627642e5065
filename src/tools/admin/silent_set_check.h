// Corrects the store's status for sets that serve, but whose leaders' heartbeats do not reach the store.
#pragma once

#include "base/runtime/task.h"
#include "proto/config.pb.h"
#include "rpc/transport.h"

namespace shoal {

// Asks the silent members of each unavailable set. A set that one of them leads becomes degraded, with a
// warning, because the store can neither watch nor repair it. `status` must come from the store.
Task<> check_silent_sets(Transport& transport, pb::ClusterStatus& status);

}  // namespace shoal
