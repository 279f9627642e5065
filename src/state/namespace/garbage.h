// Removes the records that the leader has found to be no longer needed.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

// True if no open listing can need the removed entry with `key`.
bool is_unpinned(const SetState& state, std::string_view key);

// Skips the keys of slots that the set no longer owns, and those that have come back into use.
Status collect_garbage(SetState& state, const pb::CollectGarbage& request);

}  // namespace shoal
