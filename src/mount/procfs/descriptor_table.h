// The open descriptors of a caller.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

namespace shoal {

// Blocks. Returns the target of each link in /proc/ID/fd, or none without permission to trace the thread.
std::map<int, std::string> list_descriptor_targets(pid_t thread_id);

}  // namespace shoal
