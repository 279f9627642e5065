// Before disk format 5, a set served after a revival, and kept its unlinked files until a repair.
#pragma once

#include "protocol/volume_layout.h"
#include "state/namespace/set_state.h"

namespace shoal {

// Releases before 0.3.0 recorded neither a count nor revived_at, without which the repair of 0.3.0 checked no
// content. So their revivals count as later than that repair.
inline std::uint64_t count_revivals(const pb::SetCounters& counters, const VolumeLayout& layout) {
  const bool is_uncounted = counters.revival_version() != 0 && counters.revived_at() == 0;
  return std::max(counters.revival_count(), is_uncounted ? layout.get_repaired_revival_count() + 1 : 0);
}

// True if the set knows of a revival that neither such a repair nor a recovery has followed. Its unlinked
// files may still have names. See control/config/legacy/unrepaired_revival.h, which starts the recovery.
inline bool has_unrepaired_revival(const SetState& state, const VolumeLayout& layout) {
  return state.get_incarnation().version() == 0 &&
         std::max(count_revivals(state.get_counters(), layout), layout.get_revival_count()) >
             layout.get_repaired_revival_count();
}

}  // namespace shoal
