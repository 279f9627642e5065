// Turns an administrator's requests into configuration changes, or refuses them. No I/O.
#pragma once

#include "control/config/server_monitor.h"

namespace shoal {

// Adds the effect of `request` to `change`. `random_id` is used if the request creates the volume.
Status plan_admin_change(const ServerMonitor& monitor, const pb::ConfigRequest& request,
                         std::uint64_t random_id, pb::ConfigurationChange& change);

// Describes `change`, which must apply to `configuration`.
pb::ChangePlan describe_change(const Configuration& configuration, const pb::ConfigurationChange& change);

}  // namespace shoal
