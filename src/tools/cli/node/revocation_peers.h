// The servers whose revocation lists a server polls.
#pragma once

#include <vector>

#include "control/config/config_server.h"
#include "server/service/storage_server.h"

namespace shoal {

// The members of the store, and those of its set, from which it learns while the store is down.
std::vector<Address> list_revocation_peers(const StorageServer& server);
// The members of the store. The leader adds a new random sample of the storage servers on each call,
// since an entry that the store lacks may be on any majority of them.
std::vector<Address> list_revocation_peers(const ConfigServer& server);

}  // namespace shoal
