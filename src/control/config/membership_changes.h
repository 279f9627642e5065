// The changes that the controller makes by itself to keep servers and sets in line with the heartbeats.
#pragma once

#include "control/config/server_monitor.h"

namespace shoal {

// Records new servers and changed disks, addresses, failure domains and capacities. Removes the records of
// servers that were never added, or were removed, once they have been silent for `expiry`.
void plan_registrations(const ServerMonitor& monitor, Duration expiry, pb::ConfigurationChange& change);

// Replaces lost members from the spares, follows changed addresses and capacities, and records that a set
// has reached its desired members. A set without a leader keeps its members, which may still return.
void plan_set_repairs(const ServerMonitor& monitor, Duration replacement_delay,
                      pb::ConfigurationChange& change);

// Returns what the server that sent `heartbeat` must do.
pb::Assignment make_server_assignment(const ServerMonitor& monitor, const pb::Heartbeat& heartbeat);

}  // namespace shoal
