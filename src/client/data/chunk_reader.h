// Reads parts of single chunks from the sets that hold them.
#pragma once

#include "client/data/chunk_range.h"
#include "client/session.h"

namespace shoal {

// Returns `range` of the first chunk, up to the end of the file, and the file's attributes at that moment.
Task<Result<Bytes>> read_first_chunk(Session& session, InodeId inode_id, Interval range,
                                     pb::Attributes& attributes);

// `range` lies within the size in `attributes`. Fails with kStaleDataEpoch if the file has been truncated
// since they were read.
Task<Result<Bytes>> read_chunk_range(Session& session, pb::Attributes attributes, ChunkRange range);

}  // namespace shoal
