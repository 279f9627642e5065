// How much may be logged during a rebuild, whose member needs the whole log after its checkpoint.
#pragma once

#include "storage/storage_engine.h"

namespace shoal::storage {

// Returns the size of the log that a member retains for a peer that merely lags.
inline std::uint64_t get_lagging_log_limit(const StorageSpace& space) { return space.total_bytes / 8; }

// Returns the size of the log that a member retains for a rebuild.
inline std::uint64_t get_rebuild_log_limit(const StorageSpace& space) {
  return std::max(get_lagging_log_limit(space),
                  static_cast<std::uint64_t>(std::max<std::int64_t>(space.usable_bytes, 0)) / 3 * 2);
}

// Returns what a rebuild's pacing lets clients write. It stays below that limit, which new data lowers.
inline std::uint64_t get_rebuild_write_budget(const StorageSpace& space) {
  return std::max(get_lagging_log_limit(space), get_rebuild_log_limit(space) / 4 * 3);
}

}  // namespace shoal::storage
