// Adds up the sizes in a directory tree of a volume.
#pragma once

#include "base/runtime/event_loop.h"
#include "tools/tree/progress.h"
#include "tools/tree/volume_location.h"

namespace shoal::tree {

struct TreeUsage {
  std::string path;
  // Both count an inode once, however many links it has in the walked tree.
  std::uint64_t stored_bytes = 0;  // Without holes.
  std::uint64_t apparent_bytes = 0;
  std::uint64_t file_count = 0;  // Entries of any type but directories.
  std::uint64_t directory_count = 0;
};

// Returns the usage of `location` and of the directories up to `max_depth` levels below it, sorted by path.
// Fails if `location` is missing. Errors below it go to `progress`.
Task<Result<std::vector<TreeUsage>>> measure_tree(EventLoop& loop, VolumeLocation location, std::string path,
                                                  std::uint32_t max_depth, Progress& progress);

}  // namespace shoal::tree
