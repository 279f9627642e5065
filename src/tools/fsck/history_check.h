// Has every set check the versions that it keeps for snapshots.
#pragma once

#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

Task<Status> check_history(Router& router, FsckReport& report);

}  // namespace shoal::fsck
