// Decides whether servers can be stopped without costing a Raft group its majority.
#pragma once

#include <set>
#include <string>

#include "admin/admin_client.h"

namespace shoal {

// Fails with kNotPermitted if they cannot. The store's answer rests on heartbeats, which do not yet show a
// server that stopped a moment ago, so the remaining members of each affected group are asked as well.
Task<Status> check_stop(AdminClient& client, std::set<std::string> server_names);

}  // namespace shoal
