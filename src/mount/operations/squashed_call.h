// The permission checks that a kernel cannot make: under root squash, and for a group that it does not map.
// A GETATTR can be the only sign of such a system call; see mount/procfs/access_call.h.
#pragma once

#include "mount/kernel/kernel_caller.h"
#include "mount/kernel/request.h"

namespace shoal {

// Repeats the permission check that has sent the GETATTR `request`, if no further request would follow it.
// `root_id` is the inode of the mount's root. Reference arguments outlive the task.
Task<Status> check_squashed_call(EventLoop& loop, KernelCaller& kernel, const Request& request,
                                 Attributes inode, InodeId root_id);

// Returns 0 for a file of another mount.
InodeId to_inode_id(const KernelCaller& kernel, const FileId& file_id, InodeId root_id);

}  // namespace shoal
