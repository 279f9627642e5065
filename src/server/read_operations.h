// The requests that only read. The caller has admitted the request, and has not suspended since.
#pragma once

#include "migration/move_state.h"
#include "routing/router.h"

namespace shoal {

// Answers every read but read_chunk, without suspending.
Status read_state(SetState& state, const MoveState& moves, const pb::SetRequest& request,
                  pb::SetResponse& response);

Task<Status> read_chunk(SetState& state, const pb::ReadChunk& request, SetReply& reply);
// Appends one payload for each range. Blobs are immutable, so any member may call it.
Task<Status> read_blobs(Store& store, const pb::BlobRangeList& blobs, std::vector<Bytes>& payloads);

}  // namespace shoal
