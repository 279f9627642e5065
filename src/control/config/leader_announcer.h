// Tells silent storage servers where the configuration leader is. A server with an empty disk has no other
// source, once every address in its config_servers is out of date.
#pragma once

#include "base/runtime/task.h"
#include "control/config/server_monitor.h"

namespace shoal {

// Runs until it is destroyed.
Task<> announce_leader_periodically(Transport& transport, const ServerMonitor& monitor,
                                    Address leader_address);

}  // namespace shoal
