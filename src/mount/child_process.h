#pragma once

#include <sys/types.h>

#include <array>
#include <string_view>

namespace shoal {

// Runs this executable in a new session, with every signal blocked and `process_name` as its only argument.
// It gets `descriptors` as 0, 1 and 2, that of hold_mount_namespace, and no others. `process_id` may be null.
// Returns an error number or 0.
int spawn_child_process(std::string_view process_name, const std::array<int, 3>& descriptors,
                        pid_t* process_id);

}  // namespace shoal
