// Reads the payloads of a batch. A block that no member can supply moves as damaged, as it does in a rebuild.
#pragma once

#include "state/migration/export_batch.h"

namespace shoal {

// Sets damaged_block_offsets in the records of `output`. Start it before the state changes.
Task<Result<std::vector<Bytes>>> read_export_blobs(Store& store, ExportBatch& output);

}  // namespace shoal
