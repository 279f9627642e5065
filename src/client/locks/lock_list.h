// The locks of one session on one file, as a value. An owner's locks never overlap, and adjacent ones of one
// type and handle are merged, as fcntl does.
#pragma once

#include "protocol/file_lock_rules.h"

namespace shoal {

bool have_same_owner(const pb::FileLock& left, const pb::FileLock& right);

// Returns a lock of another owner that conflicts with `lock`, or null.
const pb::FileLock* find_conflicting_lock(const FileLockList& locks, const pb::FileLock& lock);

// Returns `locks` without the range of `range` for its owner.
FileLockList remove_lock_range(const FileLockList& locks, const pb::FileLock& range);
// Returns `locks` with `lock` in place of what its owner held in its range.
FileLockList add_lock(const FileLockList& locks, pb::FileLock lock);

}  // namespace shoal
