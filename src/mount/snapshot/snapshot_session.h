// The connection to the kernel of a mount that shows a snapshot.
#pragma once

#include <functional>

#include "base/runtime/epoll_event_loop.h"
#include "client/client.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/mount_options.h"
#include "mount/watchdog/watchdog.h"

namespace shoal {

// Returns after an unmount or a termination signal. Requires options.shows_snapshot() and a connected client.
Task<Status> serve_snapshot(EpollEventLoop& loop, Client& client, KernelCaller& kernel, Watchdog& watchdog,
                            const MountOptions& options, bool squashes_root,
                            const std::function<void()>& report_ready);

}  // namespace shoal
