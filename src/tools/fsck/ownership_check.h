// Checks that each slot has exactly one owner, and that the configuration records that owner.
// A move breaks both for a moment, so a slot is at fault only if it passes in no round until the timeout.
#pragma once

#include <functional>

#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

using LayoutFetcher = std::function<Task<Result<VolumeLayout>>()>;

Task<Status> check_ownership(Router& router, LayoutFetcher fetch_recorded_layout, FsckOptions options,
                             FsckReport& report);

}  // namespace shoal::fsck
