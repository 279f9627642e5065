// Repeats a set's part in a widening that its revival has undone.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

// Replaces this set's entries with those that the directory had when it became wide. Has no effect if this
// set was never revived, if it may have changed its entries since, or if the home no longer keeps them.
Task<Status> restore_entries(LeaderContext& context, InodeId directory_id);
// Calls restore_entries for each directory whose home keeps such entries, after the end of any attempt at
// widening that is running. Needs the owner of every slot.
Task<Status> restore_all_entries(LeaderContext& context);

}  // namespace shoal
