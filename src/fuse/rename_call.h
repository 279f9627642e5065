// Recognizes a thread that is blocked in a rename or a removal.
#pragma once

#include "fuse/system_call.h"

namespace shoal {

bool is_rename(const SystemCall& call);
// Also true for io_uring, and for the numbers that a rename has in a 32-bit program.
bool may_be_rename(const SystemCall& call);
bool may_be_removal(const SystemCall& call);
// Blocks, because that memory can map a file of this mount.
// True if `call` is a rename whose paths are readable in the memory of `thread_id` and have no ".."
// component.
bool is_rename_without_parent_component(pid_t thread_id, const SystemCall& call);

}  // namespace shoal
