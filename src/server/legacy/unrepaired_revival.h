// Before disk format 5, a set served after a revival, and kept its unlinked files until a repair.
#pragma once

#include "protocol/volume_layout.h"
#include "state/namespace/set_state.h"

namespace shoal {

// True if the set knows of a revival that neither such a repair nor a recovery has followed. Its unlinked
// files may still have names. See control/config/legacy/unrepaired_revival.h, which starts the recovery.
inline bool has_unrepaired_revival(const SetState& state, const VolumeLayout& layout) {
  const pb::SetCounters& counters = state.get_counters();
  // Releases before 0.3.0 kept no count.
  const std::uint64_t min_count = counters.revival_version() != 0 ? 1 : 0;
  return state.get_incarnation().version() == 0 &&
         std::max({min_count, counters.revival_count(), layout.get_revival_count()}) >
             layout.get_repaired_revival_count();
}

}  // namespace shoal
