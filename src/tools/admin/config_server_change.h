// Adds, removes or moves one member of the configuration store.
#pragma once

#include <optional>

#include "tools/admin/admin_client.h"

namespace shoal {

// With both addresses it is a move, in which the old member votes until the new one has the whole state.
struct ConfigServerChange {
  std::optional<Address> removed_address;
  std::optional<Address> added_address;
  bool is_dry_run = false;
  Duration timeout = 1min;
};

// Returns the new members once they are the store's voters. After kTimeout, the store goes on with the
// change.
Task<Result<std::vector<Address>>> change_config_servers(AdminClient& client, ConfigServerChange change);

}  // namespace shoal
