// Turns the reply to a ReadChunk request into contiguous bytes.
#pragma once

#include "routing/router.h"

namespace shoal {

// Returns `range` of the chunk, with zeros for holes and for everything from `visible_length` on.
Bytes assemble_chunk_content(const SetReply& reply, Interval range,
                             std::uint32_t visible_length = kChunkSize);

}  // namespace shoal
