// Reads file content from the sets that hold it.
#pragma once

#include "client/session.h"

namespace shoal {

// Returns fewer than `length` bytes only at the end of the file.
Task<Result<Bytes>> read_file(Session& session, InodeId inode_id, std::uint64_t offset, std::uint64_t length);

}  // namespace shoal
