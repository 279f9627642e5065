// Keeps a container alive until the mount's watchdog has removed the pages.
//
// The exit of process 1 kills every other process of its PID namespace. So if process 1 served the mount, its
// crash would kill the watchdog too, and mappings would keep their pages.
#pragma once

#include "base/common/result.h"

namespace shoal {

// For process 1, before it starts a thread. On success it returns only in a new process, which should serve
// the mount. Process 1 forwards SIGTERM and SIGINT to that process, and exits after it and all of its
// descendants: with its exit code, or with 128 plus the number of its fatal signal.
Status fork_from_init_process();

}  // namespace shoal
