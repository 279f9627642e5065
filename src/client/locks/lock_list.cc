#include "client/locks/lock_list.h"

namespace shoal {
namespace {

void add_part(FileLockList& locks, const pb::FileLock& lock, std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return;
  pb::FileLock& part = *locks.Add() = lock;
  part.set_begin(begin);
  part.set_end(end);
}

}  // namespace

bool have_same_owner(const pb::FileLock& left, const pb::FileLock& right) {
  return left.owner_id() == right.owner_id() && left.is_flock() == right.is_flock();
}

const pb::FileLock* find_conflicting_lock(const FileLockList& locks, const pb::FileLock& lock) {
  const auto conflict = std::ranges::find_if(locks, [&lock](const pb::FileLock& held) {
    return !have_same_owner(held, lock) && are_conflicting(held, lock);
  });
  return conflict == locks.end() ? nullptr : &*conflict;
}

FileLockList remove_lock_range(const FileLockList& locks, const pb::FileLock& range) {
  FileLockList result;
  for (const pb::FileLock& held : locks) {
    if (have_same_owner(held, range) && are_overlapping(held, range)) {
      add_part(result, held, held.begin(), range.begin());
      add_part(result, held, range.end(), held.end());
    } else {
      *result.Add() = held;
    }
  }
  return result;
}

FileLockList add_lock(const FileLockList& locks, pb::FileLock lock) {
  FileLockList result;
  for (pb::FileLock& held : remove_lock_range(locks, lock)) {
    const bool is_adjacent = held.end() == lock.begin() || held.begin() == lock.end();
    if (is_adjacent && have_same_owner(held, lock) && held.handle_id() == lock.handle_id() &&
        held.is_exclusive() == lock.is_exclusive()) {
      lock.set_begin(std::min(lock.begin(), held.begin()));
      lock.set_end(std::max(lock.end(), held.end()));
    } else {
      result.Add(std::move(held));
    }
  }
  result.Add(std::move(lock));
  return result;
}

}  // namespace shoal
