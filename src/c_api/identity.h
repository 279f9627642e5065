// Whom a library client acts as.
#pragma once

#include "posix/caller.h"
#include "rpc/transport.h"

namespace shoal::c_api {

// Returns the process's current identity, restricted by the `role` of its credential.
Result<Caller> get_process_identity(Role role);

}  // namespace shoal::c_api
