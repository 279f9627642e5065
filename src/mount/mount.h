// A mount from start to end: settings, connection to the cluster, kernel session and shutdown.
#pragma once

#include "base/common/result.h"
#include "mount/mount_options.h"

namespace shoal {

// In the foreground, returns after an unmount, SIGTERM or SIGINT. Otherwise returns once a background
// process serves the mount.
Status run_mount(MountOptions options);

}  // namespace shoal
