// Counters that measure an event loop's utilization and the speed of its thread.
#pragma once

#include "base/common/units.h"

namespace shoal {

class EpollEventLoop;

struct LoopUsage {
  Duration wait_time{};   // Cumulative time spent waiting for events.
  Duration cpu_time{};    // Cumulative CPU time of the thread.
  Duration probe_time{};  // Duration of a fixed computation of some microseconds, run at this sample.
};

// Call it on the loop's thread.
LoopUsage sample_loop_usage(const EpollEventLoop& loop);

}  // namespace shoal
