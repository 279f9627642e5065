// Recognizes a thread that is blocked in rename, renameat or renameat2.
#pragma once

#include "fuse/system_call.h"

namespace shoal {

bool is_rename(const SystemCall& call);
// Blocks, because that memory can map a file of this mount.
// True if `call` is a rename whose paths are readable in the memory of `thread_id` and have no ".."
// component.
bool is_rename_without_parent_component(pid_t thread_id, const SystemCall& call);

}  // namespace shoal
