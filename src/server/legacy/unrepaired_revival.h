// Before disk format 5, a set served after a revival, and kept its unlinked files until a repair.
#pragma once

#include "protocol/volume_layout.h"
#include "state/namespace/set_state.h"

namespace shoal {

// Releases before 0.3.0 recorded no count.
inline std::uint64_t count_revivals(const pb::SetCounters& counters) {
  return std::max<std::uint64_t>(counters.revival_count(), counters.revival_version() != 0 ? 1 : 0);
}

// True if the set knows of a revival that no recovery has followed. Its unlinked files may still have names.
// See control/config/legacy/unrepaired_revival.h, which starts the recovery.
inline bool has_unrepaired_revival(const SetState& state, const VolumeLayout& layout) {
  return state.get_incarnation().version() == 0 &&
         (count_revivals(state.get_counters()) != 0 || layout.get_revival_count() != 0);
}

}  // namespace shoal
