// Starts threads in a process that may have reached a limit on tasks or memory.
#pragma once

#include <functional>
#include <system_error>
#include <thread>

#include "base/common/units.h"
#include "base/runtime/signals.h"

namespace shoal {

constexpr Duration kThreadStartRetryDelay = 10ms;

// The result is not joinable if no thread can start. The thread blocks every signal, because it may close the
// descriptor that the handler of SIGTERM writes to.
inline std::jthread try_start_thread(const std::function<void()>& body) {
  const BlockedSignalsScope blocked_signals;
  try {
    return std::jthread(body);
  } catch (const std::system_error&) {
    return {};
  }
}

// Blocks until a thread can start, so an event loop must not call it.
inline std::jthread start_thread(const std::function<void()>& body) {
  while (true) {
    if (std::jthread thread = try_start_thread(body); thread.joinable()) return thread;
    std::this_thread::sleep_for(kThreadStartRetryDelay);
  }
}

}  // namespace shoal
