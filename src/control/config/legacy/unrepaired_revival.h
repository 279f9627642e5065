// Before disk format 5, a volume served after a revival, and an administrator repaired it later.
#pragma once

#include "control/config/server_monitor.h"

namespace shoal {

// True if an earlier release revived a set, and no recovery has followed. The repair of 0.3.0 does not count:
// it checked only the content that a set's last revival could have lost.
bool has_unrepaired_revival(const ServerMonitor& monitor);

}  // namespace shoal
