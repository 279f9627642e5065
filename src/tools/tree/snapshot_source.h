// A snapshot as the source of a copy, with the permissions that the snapshot gives the caller.
#pragma once

#include "client/snapshots/snapshot_catalogs.h"
#include "tools/tree/tree_copy.h"
#include "tools/tree/volume_location.h"

namespace shoal::tree {

struct SnapshotLocation {
  SnapshotReader reader;
  const Caller& caller;
  DirectoryEntry entry;
};

// Resolves `path` from `start.directory`. The live tree decides the project, and the snapshot the rest of the
// path, which therefore need not exist any more. No symbolic link is followed.
Task<Result<SnapshotLocation>> resolve_snapshot_path(const VolumeLocation& start, std::string path,
                                                     SnapshotSelector selector);

// The arguments outlive the result.
CopySource open_snapshot_source(const SnapshotLocation& location, const Progress& progress);

}  // namespace shoal::tree
