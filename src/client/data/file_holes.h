// The holes of a sparse file. Client::seek_file is defined with this.
#pragma once

#include <cstdint>

#include "client/session.h"

namespace shoal {

// The response has the file's attributes, and the first `limit` data ranges from `offset` on.
Task<Result<pb::SetResponse>> fetch_data_ranges(Session& session, InodeId inode_id, std::uint64_t offset,
                                                std::uint32_t limit);

}  // namespace shoal
