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
};

// Returns the batch that follows `progress`, with the records' present values. It carries the handoff
// if the source has logged that and no change remains. Requires an outgoing move.
Result<ExportBatch> build_export_batch(SetState& state, const MoveState& moves, const ScanHistory& history,
                                       const pb::ImportProgress& progress, std::uint64_t max_bytes);

}  // namespace shoal
