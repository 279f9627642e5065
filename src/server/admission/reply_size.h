// Predicts the size of a reply, so that it can be admitted before its content is read.
#pragma once

#include "proto/set_service.pb.h"
#include "state/namespace/set_state.h"

namespace shoal {

constexpr std::size_t kTypicalEntrySize = 64;

// False if the reply to `request` needs no admission, whatever the state.
bool may_have_large_reply(const pb::SetRequest& request);
// Requires an operation with Operation::estimate_reply_size.
Result<std::size_t> estimate_reply_size(SetState& state, const pb::SetRequest& request);

}  // namespace shoal
