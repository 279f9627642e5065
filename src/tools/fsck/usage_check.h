// Checks that the usage rows of each slot equal the sums over its inodes, and that exactly the roots of
// projects have Project records. A volume without such records costs no scan of its inodes.
#pragma once

#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

Task<Status> check_project_usage(Router& router, const FsckOptions& options, FsckReport& report);

}  // namespace shoal::fsck
