#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "mount/kernel/libfuse.h"

namespace shoal {

// `options` are those of mount.fuse3(8). The caller destroys `session` unless it is null, also after a
// failure.
Status mount_fuse_session(const std::filesystem::path& mount_point, const std::vector<std::string>& options,
                          const fuse_lowlevel_ops& operations, void* user_data, fuse_session*& session);

}  // namespace shoal
