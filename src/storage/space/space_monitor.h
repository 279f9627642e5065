// Measures and divides the disk space, and maintains the ballast: a file that is deleted when the disk
// fills, and that of storage/space/emergency_ballast.h, so that removals can still be logged and the index
// flushed.
//
// Data is admitted while more than the reserve is available. The free space, in units of the reserve, decides
// the rest: below 2 garbage is freed urgently, below 3/4 new data waits for that, below 3/8 the log is no
// longer retained for lagging replicas, and below 1/4 the ballast is deleted.
//
// The index counts twice, since a compaction may copy all of it before it frees any. The limits for urgent
// passes and for new data are above that headroom.
#pragma once

#include "storage/blob/blob_catalog.h"
#include "storage/engine_context.h"

namespace shoal::storage {

std::uint64_t get_reserve_bytes(const StorageOptions& options, std::uint64_t total_bytes);

// Of each of the two ballast files, while segments take `used_bytes`.
std::uint64_t compute_ballast_size(const StorageOptions& options, std::uint64_t used_bytes);

// Adjusts the ballast and measures a disk on which segments take `allocated_bytes`. Blocks.
Result<DiskCapacity> measure_capacity(Disk& disk, const StorageOptions& options,
                                      std::uint64_t allocated_bytes, const IndexSize& index_size = {});

// Takes whatever free space it needs, before another program does. Blocks.
Status refill_emergency_ballast(Disk& disk, const StorageOptions& options, std::uint64_t allocated_bytes);

// True if the disk must be measured again after `logged_bytes`. The index, and other servers on the same file
// system, grow with the log and can take a multiple of it.
bool is_measurement_due(const EngineContext& context, std::uint64_t logged_bytes);

StorageSpace compute_space(const EngineContext& context, const UsageTotals& usage);

// True if garbage must be freed whatever that costs the foreground load.
bool is_short_of_space(const EngineContext& context);
bool can_retain_log(const EngineContext& context);
// True if `byte_count` fits once garbage is freed, but now would take the space for the index flush that
// freeing needs.
bool should_free_garbage_first(const EngineContext& context, const UsageTotals& usage,
                               std::uint64_t byte_count);
// The limit for new log segments and packs.
std::uint64_t get_max_segment_bytes(const EngineContext& context);

}  // namespace shoal::storage
