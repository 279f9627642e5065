// Finds the volume layout while the configuration store or some storage servers are down.
#pragma once

#include <vector>

#include "tools/admin/admin_client.h"

namespace shoal {

// Asks the store and all of `seed_addresses` at once, and returns the first answer.
Task<Result<VolumeLayout>> discover_layout(AdminClient& client, std::vector<Address> seed_addresses,
                                           Duration timeout);

}  // namespace shoal
