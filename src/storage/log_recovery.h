// Scans the log from a recovery point after a restart.
//
// A frame is written only after the previous one is synced. An invalid frame is therefore a torn write if
// no valid frame header follows it, and damage to synced data otherwise.
#pragma once

#include <span>

#include "storage/log_directory.h"
#include "storage/segment_files.h"

namespace shoal::storage {

// Adds the valid frames after the end of `directory` to it and makes them durable. `segment_ids` are the
// existing log segments, ascending. Returns false if synced frames were lost. Blocks.
Result<bool> recover_log(SegmentFiles& files, std::span<const SegmentId> segment_ids, std::uint64_t salt,
                         LogDirectory& directory);

}  // namespace shoal::storage
