// Gives a proxy, with the lease that it asked for, those that its clients will need next from the same owner.
#pragma once

#include "server/service/set_leader.h"

namespace shoal {

// As serve_read. For a proxy, it adds a file's attributes and small content to its entry, and a narrow
// directory's shared entries to its attributes if they are few.
Task<Status> serve_read_with_prefetch(SetLeader& leader, LeaderCall& call);

}  // namespace shoal
