// Keeps a new mount from appearing at a path while fusermount3 is about to unmount that path.
//
// The exiting mount takes the lock, and then checks that the path is still its own. A new mount finds the
// path vacant, and then waits until nobody has the lock. So either that check fails, or the new mount waits.
// The lock is an OFD read lock on the nearest readable ancestor, at an offset that depends on the rest of the
// path. Mounts of one user thus agree on it.
#pragma once

#include <filesystem>

#include "base/common/result.h"
#include "base/runtime/file_descriptor.h"

namespace shoal {

// Never waits for another holder. Child processes inherit the lock.
FileDescriptor acquire_unmount_lock(const std::filesystem::path& mount_point);
// Blocks. `mount_point` must be canonical.
Status wait_for_unmount_lock(const std::filesystem::path& mount_point);

}  // namespace shoal
