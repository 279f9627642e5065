// Conversion between the client's locks and struct flock.
#pragma once

#include <fcntl.h>

#include <cstdint>

#include "proto/file_locks.pb.h"

namespace shoal {

// The end of a lock that extends to the end of the file, however far that moves.
constexpr std::uint64_t kUnboundedLockEnd = UINT64_MAX;

inline pb::FileLock make_whole_file_lock(std::uint64_t owner_id, bool is_flock) {
  pb::FileLock lock;
  lock.set_owner_id(owner_id);
  lock.set_is_flock(is_flock);
  lock.set_end(kUnboundedLockEnd);
  return lock;
}

// Requires an absolute start and a length that is not negative.
inline pb::FileLock to_file_lock(std::uint64_t owner_id, const struct flock& range) {
  pb::FileLock lock = make_whole_file_lock(owner_id, /*is_flock=*/false);
  lock.set_is_exclusive(range.l_type == F_WRLCK);
  lock.set_begin(range.l_start);
  if (range.l_len != 0) lock.set_end(lock.begin() + range.l_len);
  lock.set_process_id(range.l_pid);
  return lock;
}

inline struct flock to_flock(const pb::FileLock& lock) {
  struct flock range = {};
  range.l_type = lock.is_exclusive() ? F_WRLCK : F_RDLCK;
  range.l_start = static_cast<off_t>(lock.begin());
  range.l_len = lock.end() == kUnboundedLockEnd ? 0 : static_cast<off_t>(lock.end() - lock.begin());
  range.l_pid = static_cast<pid_t>(lock.process_id());
  return range;
}

}  // namespace shoal
