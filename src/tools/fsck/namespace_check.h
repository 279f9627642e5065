// Checks the records of a volume that may be in use.
//
// A scan is not a snapshot, so it can show an inconsistency that never existed, and a transaction leaves a
// real one until its intents are resolved. A finding is therefore a fault only if it comes from a scan
// during which no set changed, or if many consecutive scans repeat it after every earlier intent is gone.
#pragma once

#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

// Adds to `report`. Fails only if a set cannot be read.
Task<Status> check_namespace(Router& router, FsckOptions options, FsckReport& report);

// The inodes whose entries and link counts did not change during a check, which has therefore seen exactly
// their names. Each value includes the earlier ones.
enum class StableInodes : std::uint8_t { kNone, kBeforeRevival, kAll };

// Like check_namespace. `revival_count` is the revival to which the result refers.
Task<Result<StableInodes>> check_names(Router& router, FsckOptions options, std::uint64_t revival_count,
                                       FsckReport& report);

}  // namespace shoal::fsck
