// Clears setuid and setgid with the write that requires it. The writer may not know that they are set.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

// Call it after `request` has succeeded with `outcome`, whose attributes it updates.
Status clear_privilege_bits(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome);

}  // namespace shoal
