// Finds the transfers of slots that a set's log has lost in a revival or an uncertain election.
#pragma once

#include "protocol/volume_layout.h"
#include "state/migration/move_state.h"

namespace shoal {

// Returns the moves from and to the set that `layout` records as finished, and that `state` lacks.
pb::AdoptMoves find_missed_moves(const SetState& state, const MoveState& moves, const VolumeLayout& layout);

}  // namespace shoal
