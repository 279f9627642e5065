// Asks every set whether it can serve the new scheduled snapshots of the projects whose home this set is.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

// Logs the answers as VerifySnapshots. Fails if a set does not answer.
Task<Status> verify_new_snapshots(LeaderContext& context);

}  // namespace shoal
