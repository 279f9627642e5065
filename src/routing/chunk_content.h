// Turns the reply to a ReadChunk request into contiguous bytes, and contiguous bytes into WriteChunk
// requests.
#pragma once

#include "protocol/chunk_range.h"
#include "routing/router.h"

namespace shoal {

// Returns `range` of the chunk, with zeros for holes and for everything from `visible_length` on.
Bytes assemble_chunk_content(const SetReply& reply, Interval range,
                             std::uint32_t visible_length = kChunkSize);

pb::SetRequest make_chunk_write(InodeId inode_id, const ChunkRange& range, const pb::StripeState& stripes);

// The latest clock of each set that has changed a chunk. See state/namespace/witnessed_clocks.h.
using ChunkClocks = google::protobuf::RepeatedPtrField<pb::SetClock>;
void record_chunk_clock(ChunkClocks& clocks, const SetReply& reply);
// Returns the part of `content`, which starts at `offset` of the file, in `range`.
std::vector<Bytes> slice_payload(const Bytes& content, std::uint64_t offset, const ChunkRange& range);

}  // namespace shoal
