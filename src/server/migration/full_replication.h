// Waits until no revival of a set can lose its committed changes.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

// Fails with kWouldBlock unless, within 1 s, every voter has the changes that were committed before the call.
Task<Status> wait_for_full_replication(const LeaderContext& context);

}  // namespace shoal
