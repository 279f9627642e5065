// System calls that acquire the lock of a regular file's inode, and change nothing. They block.
// `file` may be an O_PATH descriptor.
#pragma once

#include "base/runtime/file_descriptor.h"

namespace shoal {

// Sends no request. Returns false if the call fails before the lock, as on a read-only mount.
bool acquire_and_release_lock(const FileDescriptor& file);
// Sends a GETATTR, whose reply the kernel applies under the lock. Returns false on a read-only mount.
bool get_attributes_under_lock(const FileDescriptor& file);

}  // namespace shoal
