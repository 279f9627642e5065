// Measures the disk space, and maintains the ballast: a file that is deleted when the disk
// fills, so that removals can still be logged and the index flushed.
#pragma once

#include "storage/engine_context.h"

namespace shoal::storage {

// Adjusts the ballast and returns the space of a disk on which the engine uses `used_bytes`. Blocks.
Result<StorageSpace> measure_space(Disk& disk, const StorageOptions& options, std::uint64_t used_bytes);

// Returns `measured` after the engine has used another `added_bytes`.
StorageSpace subtract_space(StorageSpace measured, const StorageOptions& options, std::uint64_t added_bytes);

}  // namespace shoal::storage
