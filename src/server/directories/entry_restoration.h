// Repeats a set's part in a widening that its revival has undone.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

// Replaces this set's entries with those that the directory had when it became wide. Has no effect if this
// set was never revived, if it may have changed its entries since, or if the home no longer keeps them.
Task<Status> restore_entries(LeaderContext& context, InodeId directory_id);
}  // namespace shoal
