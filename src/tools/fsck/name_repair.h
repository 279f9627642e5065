// Repairs the names that a revival has separated from their inodes. journal/specifications/recovery.md lists
// the repairs.
#pragma once

#include "routing/repair_request.h"
#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

// Requires a fenced volume. Each repair is atomic, and none lowers a link count or frees an inode. If even
// the reserve cannot hold /lost+found, the inodes without a name stay so until the next recovery.
Task<Status> repair_names(const RepairRequest& request, const RouterOptions& router_options,
                          FsckOptions options);

}  // namespace shoal::fsck
