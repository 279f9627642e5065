// Writes a reply inside which the kernel can wait for another request of this mount.
#pragma once

#include <sys/uio.h>

#include <span>

#include "mount/kernel/kernel_caller.h"

namespace shoal {

// For a direct READ whose buffer may be in a mapping of this mount. After copying an asynchronous one's
// reply, the kernel locks those pages, which can wait for their writeback. So another thread writes the
// reply, and this returns, as writev does, once that thread has finished or sleeps. No writeback can overtake
// the copy; see read_buffer.h.
ssize_t write_blocking_reply(KernelCaller& kernel, int descriptor, std::span<const iovec> parts);

}  // namespace shoal
