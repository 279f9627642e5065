// Evicts a client in three steps, none of which needs the configuration store or the client:
//
// 1. The owner of every slot logs the eviction, and from then on refuses the client; see
//    state/namespace/evicted_clients.h.
// 2. The client's leases and watches run out, so that it answers no call by itself even if it is cut off.
// 3. The owner of every slot frees the client's locks and leases.
//
// Each step may be repeated. If the last is never reached, the locks and leases expire as those of a dead
// client.
#pragma once

#include "routing/router.h"

namespace shoal {

// After an error, which names the sets that have failed, the other sets may refuse the client.
Task<Status> evict_client(Router& router, std::uint64_t client_id);

}  // namespace shoal
