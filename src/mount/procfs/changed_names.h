// Distinguishes the names that a call creates or renames from those that its paths pass through.
#pragma once

#include <string_view>

#include "mount/procfs/system_call.h"

namespace shoal {

// Blocks. For a rename and the calls of SystemCall::creates_name. False if no changed path ends in `name`.
bool may_change_name(pid_t thread_id, const SystemCall& call, std::string_view name);

}  // namespace shoal
