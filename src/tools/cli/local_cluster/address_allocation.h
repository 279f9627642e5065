// Chooses the addresses of a local cluster.
//
// Each cluster has its own random host address in 127.0.0.0/8. A port probe alone would race with clusters
// that start concurrently, and another process could take the port of a node while it is down.
#pragma once

#include <string>
#include <vector>

#include "base/common/result.h"
#include "rpc/transport.h"

namespace shoal {

// Returns `count` free addresses. They continue after `last_address` on its host, or, if it is empty,
// are on a new host. The ports are below the kernel's default ephemeral range.
Result<std::vector<Address>> allocate_addresses(const Address& last_address, std::size_t count);

}  // namespace shoal
