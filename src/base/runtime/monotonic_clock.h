// The source of every MonotonicTime outside the simulator.
#pragma once

#include <ctime>

#include "base/common/units.h"

namespace shoal {

// CLOCK_MONOTONIC, which std::chrono::steady_clock reads, stops while the host is suspended. A lease would
// then outlast its term.
inline MonotonicTime read_monotonic_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace shoal
