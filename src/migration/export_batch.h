// Builds the batches that the source of a move sends.
#pragma once

#include <vector>

#include "migration/move_state.h"

namespace shoal {

struct ExportBatch {
  pb::ImportBatch batch;
  std::vector<Future<Result<Bytes>>> blob_reads;  // One for each blob record, in order.
  std::uint64_t byte_count = 0;
};

// Returns the batch that follows `progress`, with the records' present values. It carries the handoff
// if the source has logged that and no change remains. Requires an outgoing move.
ExportBatch build_export_batch(SetState& state, const MoveState& moves, const pb::ImportProgress& progress,
                               std::uint64_t max_bytes);

}  // namespace shoal
