// The Caller of a process that uses a client directly, without a mount.
#pragma once

#include "posix/caller.h"
#include "rpc/transport.h"

namespace shoal {

// Returns the process's current identity, restricted by the `role` of its credential. Fails in a user
// namespace whose ids may not be the volume's.
Result<Caller> get_process_identity(Role role);

}  // namespace shoal
