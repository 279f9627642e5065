// Reads from every set that can hold a share of a wide directory; see VolumeLayout::list_share_holders.
#pragma once

#include "routing/router.h"

namespace shoal {

// Returns at least one reply of each such set. `request` must accept a slot list and its absence.
// A set without slots that is down delays the call only while a handoff is unrecorded.
Task<Result<std::vector<SetReply>>> call_share_holders(Router& router, pb::SetRequest request);

}  // namespace shoal
