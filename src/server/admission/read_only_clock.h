// Keeps a read-only client from moving a set's logical clock, which can never be set back.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

// Removes the clock from `request`, a read-only client's. Only a listing needs to raise the set's clock. Its
// timestamp must be one that a set or the wall time has reached, or else this fails with kInvalidArgument.
Task<Status> limit_read_only_clock(LeaderContext& context, pb::SetRequest& request);

}  // namespace shoal
