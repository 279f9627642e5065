// Recognizes a thread that is blocked in a rename.
#pragma once

#include "mount/procfs/system_call.h"

namespace shoal {

bool is_rename(const SystemCall& call);
// Also true for io_uring, and for the numbers that a rename has in a 32-bit program.
bool may_be_rename(const SystemCall& call);

}  // namespace shoal
