// Plans the revival of a set that has lost its majority for good: its most recent live member continues with
// two spares, and every other member is revoked. Without such a member, three spares start it empty.
#pragma once

#include "control/config/server_monitor.h"

namespace shoal {

// Adds the set's new record to `change`. Fails with kNotPermitted, naming the reason, unless the set has no
// leader, its live members cannot elect one, and `request` names every silent member as lost.
Status plan_set_revival(const ServerMonitor& monitor, const pb::ReviveSet& request, bool is_dry_run,
                        pb::ConfigurationChange& change);

}  // namespace shoal
