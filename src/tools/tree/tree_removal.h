// Removes a directory tree of a volume, with the permission checks of unlink and rmdir.
#pragma once

#include "base/runtime/event_loop.h"
#include "tools/tree/progress.h"
#include "tools/tree/volume_location.h"

namespace shoal::tree {

// Fails if `location` is missing or must not be removed. Errors below it go to `progress`, under `path`.
// An entry that another client removes meanwhile is no error. A directory that leaves the tree loses no
// further entry.
Task<Status> remove_tree(EventLoop& loop, VolumeLocation location, std::string path, bool is_recursive,
                         Progress& progress);

}  // namespace shoal::tree
