#pragma once

#include <filesystem>

#include "base/common/result.h"

namespace shoal {

// Fails if reading `path` in the background could disturb the process: if it is a pipe or device, or resolves
// through a magic link such as /proc/self/fd/N, whose descriptor may have been reused. Other errors are left
// to the read.
Status check_reloadable_path(const std::filesystem::path& path);

}  // namespace shoal
