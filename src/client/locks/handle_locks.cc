#include "client/locks/handle_locks.h"

namespace shoal {

Task<Status> acquire_handle_lock(FileLocks& locks, pb::FileLock lock, std::function<bool()> is_interrupted,
                                 MonotonicTime min_interrupt_time) {
  if (!is_interrupted || locks.has_locks_of_owner(lock)) {
    Task<Status> attempt = is_interrupted ? locks.try_lock_once(lock) : locks.try_lock(lock);
    const Status status = co_await attempt;
    if (status.code() != ErrorCode::kWouldBlock) co_return status;
    // As on a local disk, a conversion drops the old flock, so two readers that upgrade do not deadlock.
    if (lock.is_flock()) SHOAL_CO_TRY(co_await locks.unlock(lock));
    if (!is_interrupted) co_return status;
  }
  co_return co_await locks.wait_for_lock(std::move(lock), std::move(is_interrupted), min_interrupt_time);
}

}  // namespace shoal
