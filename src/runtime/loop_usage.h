// Counters from which follow how busy an event loop is, and how fast its thread runs.
#pragma once

#include "common/units.h"

namespace shoal {

class AsioEventLoop;

struct LoopUsage {
  Duration wait_time{};   // In all, with nothing to do.
  Duration cpu_time{};    // In all, on a core.
  Duration probe_time{};  // What a fixed computation of some microseconds has just taken.
};

// Call it on the loop's thread.
LoopUsage sample_loop_usage(const AsioEventLoop& loop);

}  // namespace shoal
