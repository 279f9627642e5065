// Finds the configuration store from addresses that may all be out of date.
// What a node says about the store's members is only a hint, so no two such lists are ever compared.
#pragma once

#include <algorithm>
#include <vector>

#include "base/common/result.h"
#include "base/runtime/task.h"
#include "rpc/transport.h"

namespace shoal {

struct ConfigDiscoveryOptions {
  std::vector<Address> config_addresses;  // Must not be empty.
  // Storage servers, which are asked only if config_addresses do not lead to the store at once.
  std::vector<Address> server_addresses;
  std::uint64_t volume_id = 0;  // 0: any volume.
  Channel channel = Channel::kDefault;
  Duration call_timeout = 1s;
};

struct ConfigDiscovery {
  // The leader of the store that has the volume, or else that of any other store.
  Result<Address> leader_address = ErrorCode::kUnavailable;
  // Every address that was given or named as a configuration server. Some may be former members.
  std::vector<Address> config_addresses;
};

// Asks the given nodes, and every configuration server that an answer names, all concurrently. Returns as
// soon as the leader with the volume has answered.
Task<ConfigDiscovery> discover_config_store(Transport& transport, ConfigDiscoveryOptions options);

// Appends those of `new_addresses` that `addresses` lacks.
void merge_addresses(std::vector<Address>& addresses, const auto& new_addresses) {
  for (const Address& address : new_addresses) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
}

}  // namespace shoal
