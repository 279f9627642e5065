// On x86, a 64-bit program can make a 32-bit call with int $0x80. /proc then shows a number that means
// another call in the native ABI, and only the instruction distinguishes the two.
#pragma once

#include "mount/kernel/kernel_caller.h"
#include "mount/procfs/system_call.h"

namespace shoal {

// As find_system_call, but such a call counts as unknown.
Task<std::optional<SystemCall>> find_native_call(EventLoop& loop, KernelCaller& kernel, pid_t thread_id,
                                                 Duration timeout);

}  // namespace shoal
