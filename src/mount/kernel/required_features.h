// The kernel features without which a mount refuses to start. Distributions backport features, so no check
// uses the kernel's release number.
#pragma once

#include "base/common/result.h"
#include "mount/kernel/init_flags.h"

namespace shoal {

// Both fail with kUnsupported, and name every missing feature.
Status check_system_calls();
Status check_fuse_features(const FuseFeatures& features);

}  // namespace shoal
