// Predicts the size of a reply, so that it can be admitted before its content is read.
#pragma once

#include "proto/set_service.pb.h"
#include "state/namespace/set_state.h"

namespace shoal {

// False if the reply to `request` needs no admission, whatever the state.
bool may_have_large_reply(const pb::SetRequest& request);
// Returns the bytes of file content that `request` would return now, or an estimate for a listing.
Result<std::size_t> estimate_reply_size(SetState& state, const pb::SetRequest& request);

}  // namespace shoal
