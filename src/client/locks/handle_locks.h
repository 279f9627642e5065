// Locking through an open file, as flock and fcntl do it. `locks` outlives the task.
#pragma once

#include "client/locks/file_locks.h"

namespace shoal {

// On a conflict, fails with kWouldBlock if `is_interrupted` is empty, and otherwise calls wait_for_lock.
Task<Status> acquire_handle_lock(FileLocks& locks, pb::FileLock lock, std::function<bool()> is_interrupted,
                                 MonotonicTime min_interrupt_time = {});

}  // namespace shoal
