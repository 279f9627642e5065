// Busy waiting, which trades CPU time for the latency of waking a thread.
#pragma once

#include <chrono>
#include <thread>

#include "common/units.h"

namespace shoal {

// Returns false if `condition` has not held within `timeout`, without testing it if `timeout` is 0.
// Yields between tests, so that a runnable thread gets the core.
bool spin_until(Duration timeout, const auto& condition) {
  if (timeout == 0s) return false;
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::yield();
  }
  return true;
}

}  // namespace shoal
