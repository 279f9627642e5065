// Suspends a coroutine as EventLoop::defer postpones a callback.
#pragma once

#include "base/runtime/future.h"

namespace shoal {

// The caller resumes after the callbacks that were deferred before this call, and before those that they
// defer.
inline Future<bool> wait_for_iteration_end(EventLoop& loop) {
  const Promise<bool> reached(loop);
  loop.defer([reached] { reached.set_value(true); });
  return reached.get_future();
}

}  // namespace shoal
