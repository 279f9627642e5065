// Tells whether a thread can be waiting for a request that it has sent.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/common/units.h"

namespace shoal {

// True if the thread has ended, or sleeps in a kernel function that does not belong to FUSE. Its unanswered
// requests are then asynchronous. False if that is unknown.
bool is_idle_outside_fuse(pid_t thread_id);
// No value if the thread is not visible.
std::optional<Duration> read_cpu_time(pid_t thread_id);

}  // namespace shoal
