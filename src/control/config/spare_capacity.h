// Decides whether a spare's disk can hold a set's replica.
#pragma once

#include <string>
#include <vector>

#include "control/config/server_monitor.h"

namespace shoal {

// True if the spare's capacity is below the set's by more than noise. Such a spare lowers the set's weight.
bool is_smaller_than_set(const pb::ServerRecord& spare, const pb::SetRecord& set);

// Fails with kNoSpace, naming both sizes. Requires that `spare` is alive.
Status check_spare_capacity(const ServerMonitor& monitor, const pb::SetRecord& set,
                            const pb::ServerRecord& spare);

// Returns the live spares with empty disks.
std::vector<const pb::ServerRecord*> list_spares(const ServerMonitor& monitor);

// Returns a message for each set for which there are live spares, and all of them are too small, and for
// each unassigned server whose disk hangs.
std::vector<std::string> list_spare_warnings(const ServerMonitor& monitor);

}  // namespace shoal
