// Locking through an open file, as flock and fcntl do it. The arguments outlive the tasks.
// Both sync buffered writes first, so the next holder neither waits for a recall nor misses lost writes.
#pragma once

#include "client/client.h"
#include "client/file_locks.h"

namespace shoal {

// On a conflict, fails with kWouldBlock if `is_interrupted` is empty, and otherwise calls wait_for_lock.
Task<Status> acquire_handle_lock(OpenFile& file, FileLocks& locks, pb::FileLock lock,
                                 std::function<bool()> is_interrupted, MonotonicTime min_interrupt_time = {});
Task<Status> release_handle_lock(OpenFile& file, FileLocks& locks, pb::FileLock range);

}  // namespace shoal
