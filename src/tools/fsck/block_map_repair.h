// A revival can roll a file's block map or its chunks back, which leaves data in what the map calls a hole.
#pragma once

#include "client/session.h"

namespace shoal::fsck {

// Adds every block with a nonzero byte to one file's block map. Scans each slot that may have a chunk.
Task<Status> repair_block_map(Session& session, const pb::Attributes& attributes);

// Does that for each suspect file, or for all files. Scans all chunks of the fenced volume.
Task<Status> repair_block_maps(Session& session, std::uint32_t page_size, bool repairs_all_files);

}  // namespace shoal::fsck
