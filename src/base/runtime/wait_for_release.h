// Waits at startup for a port or a lock that the preceding process has not yet released.
#pragma once

#include <spdlog/spdlog.h>

#include <thread>
#include <utility>

#include "base/common/error.h"
#include "base/common/units.h"

namespace shoal {

// Repeats `acquire`, which returns a Result, for up to 10 s while it fails with `busy_code`. Blocks.
auto wait_for_release(ErrorCode busy_code, auto acquire) {
  constexpr Duration kTimeout = 10s;
  constexpr Duration kWarningDelay = 3s;
  constexpr Duration kPollInterval = 20ms;
  const auto start_time = std::chrono::steady_clock::now();
  for (bool has_warned = false;; std::this_thread::sleep_for(kPollInterval)) {
    auto result = acquire();
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (result.code() != busy_code || elapsed >= kTimeout) return result;
    if (elapsed >= kWarningDelay && !std::exchange(has_warned, true))
      spdlog::warn("retrying for {} s: {}", (kTimeout - kWarningDelay) / 1s, result.error().to_string());
  }
}

}  // namespace shoal
