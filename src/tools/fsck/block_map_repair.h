// A revival can roll a file's block map or its chunks back, which leaves data in what the map calls a hole.
#pragma once

#include "client/session.h"

namespace shoal::fsck {

// Adds every extent of each suspect file to its block map. Scans all chunks of the fenced volume.
Task<Status> repair_block_maps(Session& session, std::uint32_t page_size);

}  // namespace shoal::fsck
