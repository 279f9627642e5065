// Checks the invariants of state/history/versions.h. They concern one slot each, so every page is exact.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

// Checks one page of the owned records from `cursor` on. Sets history_faults, and next_key unless it is the
// last.
Status check_history_page(SetState& state, const std::string& cursor, pb::SetResponse& response);

}  // namespace shoal
