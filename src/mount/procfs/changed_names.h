// Distinguishes the names that a call creates or renames from those that its paths pass through.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "mount/procfs/system_call.h"

namespace shoal {

// Blocks. For a rename and the calls of SystemCall::creates_name. False if no changed path ends in `name`.
bool may_change_name(pid_t thread_id, const SystemCall& call, std::string_view name);
// Blocks. Empty unless the thread sleeps in one of those calls or in an open with O_CREAT.
std::vector<std::filesystem::path> list_changed_paths(pid_t thread_id);

}  // namespace shoal
