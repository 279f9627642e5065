// Whom a library client acts as.
#pragma once

#include "client/permissions.h"
#include "rpc/transport.h"

namespace shoal::c_api {

struct Identity {
  Caller caller;
  std::uint32_t umask = 0;
  bool is_read_only = false;
};

// Returns the process's current identity, restricted by the `role` of its credential.
Result<Identity> get_process_identity(Role role);

}  // namespace shoal::c_api
