// The leader's part in keeping inodes spread over the volume. client/names/inode_placement.h has the
// client's.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

// Fails with kSlotImbalance or kSetImbalance if `request` creates an inode that its sender should place
// elsewhere.
// Fails with kNoSpace if it adds the entry of such an inode, and half of the set's reserve is used.
Status check_inode_placement(const LeaderContext& context, const pb::SetRequest& request);

}  // namespace shoal
