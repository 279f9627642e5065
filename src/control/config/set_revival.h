// Plans the revival of a set that has lost its majority for good: its most recent live member continues with
// two spares, and every other member is revoked.
#pragma once

#include "control/config/server_monitor.h"

namespace shoal {

// Adds the set's new record to `change`. Fails with kNotPermitted, naming the reason, unless the set has no
// leader, its live members cannot elect one, and `request` names every silent member as lost.
Status plan_set_revival(const ServerMonitor& monitor, const pb::ReviveSet& request, bool is_dry_run,
                        pb::ConfigurationChange& change);

// Counts the revivals under an earlier release, which kept no count, as revival 1. Also adopts the greater
// count of a set whose id counter was beyond the id range of the last revival.
void plan_uncounted_revival(const ServerMonitor& monitor, pb::ConfigurationChange& change);

// Records that a repair has verified the link counts of the files that predate revival `revival_count`.
Status plan_repair_record(const Configuration& configuration, std::uint64_t revival_count,
                          pb::ConfigurationChange& change);

}  // namespace shoal
