// Keeps a new mount from appearing at a path while fusermount3 is about to unmount that path.
//
// The exiting mount takes the lock, and then checks that the path is still its own. A new mount finds the
// path vacant, and then waits until nobody has the lock. So either that check fails, or the new mount waits.
// The lock is an OFD read lock on the parent directory, at an offset that depends on the path's last name. It
// has no effect if the process may not read that directory.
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
