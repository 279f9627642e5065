// Scans the log from a recovery point after a restart.
//
// A frame is written only after the previous one is synced. An invalid frame is therefore damage to synced
// data if a valid frame header follows it. Otherwise it is a torn write if it still has a sector of the fill
// pattern, and may be either if it has none.
#pragma once

#include <span>

#include "storage/log/log_directory.h"
#include "storage/log/segment_files.h"

namespace shoal::storage {

struct LogRecovery {
  bool has_data_loss = false;    // Synced frames were lost.
  LogIndex torn_last_index = 0;  // As in RecoveryReport.
};

// Adds the valid frames after the end of `directory` to it and makes them durable. `segment_ids` are the
// existing log segments, ascending. Blocks.
Result<LogRecovery> recover_log(SegmentFiles& files, std::span<const SegmentId> segment_ids,
                                std::uint64_t salt, LogDirectory& directory);

}  // namespace shoal::storage
