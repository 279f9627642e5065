// The options --snapshot and --at, which mounts and the tree commands share.
#pragma once

#include "client/snapshots/snapshot_catalogs.h"

namespace shoal {

// Requires one of the two.
Result<SnapshotSelector> parse_snapshot_selector(const std::optional<std::string>& name,
                                                 const std::optional<std::string>& time);

}  // namespace shoal
