// Marks the files whose records show that they may have lost data. docs/recovery.md lists the rules.
#pragma once

#include "client/session.h"
#include "routing/repair_request.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {

// Requires a fenced volume without intents, whose sets have `descriptions` throughout. Returns the greatest
// inode id, without its slot, to which an entry, a chunk or a directory refers.
Task<Result<std::uint64_t>> mark_suspect_files(Session& session, const RepairRequest& request,
                                               const SetDescriptions& descriptions, std::uint32_t page_size);

}  // namespace shoal::fsck
