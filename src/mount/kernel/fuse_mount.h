#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "mount/kernel/libfuse.h"
#include "mount/procfs/mount_point.h"

namespace shoal {

// `options` are those of mount.fuse3(8). The caller destroys `session` unless it is null, also after a
// failure.
Status mount_fuse_session(const std::filesystem::path& mount_point, const std::vector<std::string>& options,
                          const fuse_lowlevel_ops& operations, void* user_data, fuse_session*& session);
// Detaches the file system from its initial path, unless another is there by now. Its other paths, such as a
// container's bind mount, stay, so that their users get errors instead of the directory below.
// `flags` are further ones of umount2.
void unmount_fuse_session(fuse_session* session, const MountPoint& mount_point, int flags = 0);

}  // namespace shoal
