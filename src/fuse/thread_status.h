// What the kernel does not send with a request, read from /proc/ID/status.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace shoal {

// Both return false if the thread is not visible in /proc.
bool is_in_supplementary_group(pid_t thread_id, std::uint32_t group_id);
bool has_fatal_signal(pid_t thread_id);

}  // namespace shoal
