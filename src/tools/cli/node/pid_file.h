// A pid file that its process keeps locked. The lock, not the content, shows whether the process runs, so a
// stale file, a zombie or a reused pid is never mistaken for it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/common/result.h"

namespace shoal {

// Writes this process's pid to `path` and locks it until the process exits. Fails if it is already locked.
Status lock_pid_file(const std::filesystem::path& path);

// Returns the process that holds the lock, if any. That process must not call this: it would unlock.
Result<std::optional<pid_t>> find_pid_file_owner(const std::filesystem::path& path);

}  // namespace shoal
