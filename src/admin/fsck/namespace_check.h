// Checks the records of a volume that may be in use.
//
// A scan is not a snapshot, so it can show an inconsistency that never existed, and a transaction leaves a
// real one until its intents are resolved. A finding is therefore a fault only if it comes from a scan
// during which no set changed, or if many consecutive scans repeat it after every earlier intent is gone.
#pragma once

#include "admin/fsck/report.h"
#include "routing/router.h"

namespace shoal::fsck {

// Adds to `report`. Fails only if a set cannot be read.
Task<Status> check_namespace(Router& router, FsckOptions options, FsckReport& report);

}  // namespace shoal::fsck
