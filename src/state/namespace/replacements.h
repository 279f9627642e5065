// A rename that replaces a file, together with the link drop that the leader has prepared for it.
#pragma once

#include <optional>

#include "state/namespace/set_state.h"

namespace shoal {

// Returns the inode whose link drop must be prepared before a file can replace `target`, or 0 for none.
InodeId find_prepared_link(const SetState& state, const std::optional<pb::Entry>& target);

// As execute_steps, for a request whose last step replaces an entry. On success it commits `drop`, and
// returns its transaction in `outcome`. Fails with kStalePlan if `drop` was aborted or does not match the
// entry.
Status execute_replacement(SetState& state, pb::Execute request, const pb::LinkDrop& drop,
                           pb::Outcome& outcome);

}  // namespace shoal
