// Checks the records of a volume that may be in use.
//
// A scan is not a snapshot, so it can show an inconsistency that never existed, and a transaction leaves a
// real one until its intents are resolved. A finding is therefore a fault only if it comes from a scan
// during which no set changed, or if many consecutive scans repeat it after every earlier intent is gone.
#pragma once

#include "routing/router.h"
#include "tools/fsck/report.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {

// Adds to `report`. Fails only if a set cannot be read.
Task<Status> check_namespace(Router& router, FsckOptions options, FsckReport& report);

// True if every slot had the same owner throughout, so that a scan in between has read it exactly once.
bool has_stable_owners(const SetDescriptions& before, const SetDescriptions& after);

}  // namespace shoal::fsck
