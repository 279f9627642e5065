// Translates libfuse's callbacks into operations of a FileSystem.
#pragma once

#include "mount/kernel/libfuse.h"

namespace shoal {

// The user data of the session must be a KernelSession. A request without a callback gets ENOSYS, which the
// kernel remembers: it then succeeds (fsync of a directory), falls back (copy_file_range) or fails
// (O_TMPFILE).
fuse_lowlevel_ops make_operation_table();

}  // namespace shoal
