// The logged silence of a lock holder, a recalled writer or a recalled proxy, from which the next leader or
// owner counts on. Invariant: it is at most the time for which leaders could have received a renewal, and did
// not.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

void add_silence(pb::SetCommand& command, std::string_view key, Timestamp record_timestamp,
                 Duration duration);
Status record_silences(SetState& state, const pb::RecordSilences& request);

}  // namespace shoal
