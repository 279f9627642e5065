// Runs a real event loop until a condition holds.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/runtime/async.h"
#include "base/runtime/epoll_event_loop.h"

namespace shoal {

// Returns false on timeout, which only a failing test reaches.
[[nodiscard]] inline bool wait_until(EpollEventLoop& loop, absl::FunctionRef<bool()> condition) {
  const MonotonicTime deadline = loop.now() + 1min;
  while (!condition()) {
    if (loop.now() > deadline) return false;
    loop.run_until_complete(sleep_for(loop, 1ms));
  }
  return true;
}

}  // namespace shoal
