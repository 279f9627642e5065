// Settings of a storage engine. The simulator shrinks the sizes to reach every code path with little data.
#pragma once

#include <cstdint>

#include "base/common/units.h"

namespace shoal {

struct StorageOptions {
  // Bounds the engine's caches and write buffer. Memory is allocated on use.
  std::uint64_t memory_bytes = 64 * kMiB;
  // The disk is reported as this large, if it is larger. 0 means no limit.
  std::uint64_t capacity_bytes = 0;
  // Kept for removals and for freeing space. At most 1/16 of the disk.
  std::uint64_t reserve_bytes = kGiB;

  // Segments grow from the minimum to the maximum size with the write rate.
  std::uint64_t min_segment_bytes = kMiB;
  std::uint64_t max_segment_bytes = 256 * kMiB;
  // A blob of up to this size is copied into the index. The commands around it in the log are larger than it
  // is, so compaction would otherwise move it (journal/tiny-blobs.md).
  std::uint64_t max_inline_blob_bytes = 256;
  // The index is flushed after this much log, which bounds the replay after a crash.
  std::uint64_t index_flush_log_bytes = 256 * kMiB;
  // The log that set_retention_index can keep for lagging replicas.
  std::uint64_t max_retained_log_bytes = 4 * kGiB;
  // The period of the background pass that frees space.
  Duration reclaim_interval = 1s;

  // Read rate of the background scrub. 0 disables it.
  std::uint64_t scrub_bytes_per_second = 16 * kMiB;
  // Pause before each background scrub pass.
  Duration scrub_interval = 1h;
};

}  // namespace shoal
