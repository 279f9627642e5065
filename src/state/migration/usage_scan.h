// Measures the file content in each slot of a set, by which the controller chooses the slots to move.
#pragma once

#include <string>

#include "state/namespace/set_state.h"

namespace shoal {

// Sums the blobs of the set's own slots from key `cursor` on, for a bounded number of keys. An empty `cursor`
// is the start.
Result<pb::UsagePage> scan_usage(SetState& state, const std::string& cursor);

}  // namespace shoal
