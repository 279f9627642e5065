// The thread that drops the last reference to a fuseblk file system sends DESTROY, and waits for the reply
// uninterruptibly. The mount cannot reply if it is stopped, or if that thread runs its event loop.
#pragma once

#include "base/runtime/epoll_event_loop.h"
#include "base/runtime/task.h"
#include "mount/watchdog/shared_requests.h"

namespace shoal {

// For the watchdog. Fails the requests that remain unanswered once the file system has no reference.
// It runs until it is cancelled.
Task<> answer_unmount(EpollEventLoop& loop, const SharedRequests& requests, int mount_device);

}  // namespace shoal
