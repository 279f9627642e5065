// Detects a slot into which a pattern of names directs far more inodes than hashing would.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

// `difference` is 1 for a new inode, and -1 for one that has lost its last name.
void record_inode_count_change(SetState& state, InodeId inode_id, bool is_directory, int difference);

// False for the home of a narrow directory that is within the widening threshold. Not deterministic: only a
// leader may act on it, before it proposes.
bool has_excess_growth(const SetState& state, Slot slot);

}  // namespace shoal
