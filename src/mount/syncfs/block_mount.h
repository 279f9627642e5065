// Mounts of the type fuseblk. From Linux 6.18 they receive SYNCFS, which one of the type fuse does only with
// FUSE_HAS_SYNCFS (journal/fuseblk.md).
#pragma once

#include <filesystem>
#include <functional>

#include "base/common/result.h"
#include "mount/kernel/init_flags.h"

namespace shoal {

// Succeeds if this process may mount fuseblk, and the kernel sends SYNCFS to such a mount.
Status check_block_mount_support(const FuseFeatures& features);
// Returns what the kernel would offer to a mount of this process, or no features if it may not mount.
FuseFeatures probe_fuse_features();

// Calls `mount_device` in a temporary mount namespace in which the file `source` is a new, empty loop device,
// and moves the mount that it has made on `mount_point` to the caller's namespace. So the mount table shows
// `source`, by which mount(8) matches an fstab line and the tree commands find the volume.
// The kernel frees the device with the file system.
Status mount_on_loop_device(const std::filesystem::path& source, const std::filesystem::path& mount_point,
                            const std::function<Status()>& mount_device);

}  // namespace shoal
