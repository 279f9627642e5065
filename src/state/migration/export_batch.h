// Builds the batches that the source of a move sends.
#pragma once

#include <vector>

#include "state/migration/move_state.h"
#include "state/migration/scan_history.h"

namespace shoal {

struct ExportBatch {
  pb::ImportBatch batch;
  std::vector<BlobRecord> blobs;  // Their content, read before the state changes, is the batch's payloads.
  std::uint64_t byte_count = 0;
  // The part of a scan that does not count towards `max_bytes` and the rate limit.
  std::uint64_t exempt_record_count = 0;
  std::uint64_t exempt_byte_count = 0;
};

// Returns the batch that follows `progress`, with the records' present values. It carries the handoff
// if the source has logged that and no change remains. Requires an outgoing move. A scan exempts
// up to `max_exempt_count` records other than blobs.
Result<ExportBatch> build_export_batch(SetState& state, const MoveState& moves, const ScanHistory& history,
                                       const pb::ImportProgress& progress, std::uint64_t max_bytes,
                                       std::uint64_t max_exempt_count = 0);

}  // namespace shoal
