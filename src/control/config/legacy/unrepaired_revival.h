// Before disk format 5, a volume served after a revival, and an administrator repaired it later.
#pragma once

#include "control/config/server_monitor.h"

namespace shoal {

// True if an earlier release revived a set, and neither its repair nor a recovery has followed.
bool has_unrepaired_revival(const ServerMonitor& monitor);

}  // namespace shoal
