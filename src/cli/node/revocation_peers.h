// The servers whose revocation lists a server polls.
#pragma once

#include <vector>

#include "config/config_server.h"
#include "server/storage_server.h"

namespace shoal {

// The members of the store, and those of its set, from which it learns while the store is down.
std::vector<Address> list_revocation_peers(const StorageServer& server);
// The members of the store. The leader adds those of one set, from which a store that was erased learns.
std::vector<Address> list_revocation_peers(const ConfigServer& server);

}  // namespace shoal
