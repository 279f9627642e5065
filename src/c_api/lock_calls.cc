// The exported functions on advisory locks.
#include "c_api/file_handle.h"
#include "client/locks/handle_locks.h"
#include "client/locks/lock_conversion.h"

namespace shoal::c_api {
namespace {

FileLocks& get_locks(Volume& volume, shoal_file& handle) {
  if (!handle.locks) handle.locks = volume.get_lock_table().open_locks(handle.inode.inode_id);
  return *handle.locks;
}

Status check_lock_type(int type) {
  if (type == F_RDLCK || type == F_WRLCK || type == F_UNLCK) return {};
  return make_error(ErrorCode::kInvalidArgument, "type={} is not F_RDLCK, F_WRLCK or F_UNLCK", type);
}

Result<pb::FileLock> make_range_lock(const shoal_file* file, int type, off_t offset, off_t length) {
  SHOAL_TRY(check_not_null({{"file", file}}));
  SHOAL_TRY(check_lock_type(type));
  SHOAL_TRY(check_offset_and_length(offset, length));
  return to_file_lock(file->get_lock_owner_id(),
                      {.l_type = static_cast<short>(type), .l_start = offset, .l_len = length});
}

Status change_lock(shoal_file& handle, int type, pb::FileLock lock, int timeout_ms) {
  lock.set_handle_id(handle.get_lock_owner_id());
  Status status = handle.client.run_task([&](Volume& volume) -> Task<Status> {
    const EventLoop& loop = handle.client.thread.get_loop();
    std::function<bool()> has_timed_out;
    const MonotonicTime deadline = timeout_ms < 0 ? MonotonicTime::max() : loop.now() + timeout_ms * 1ms;
    if (timeout_ms != 0) has_timed_out = [&loop, deadline] { return loop.now() >= deadline; };
    const Status synced = co_await handle.file->sync_writes();
    FileLocks& locks = get_locks(volume, handle);
    if (type == F_UNLCK) {
      const Status released = co_await locks.unlock(lock);
      co_return synced ? released : synced;
    }
    SHOAL_CO_TRY(synced);
    const Status acquired = co_await acquire_handle_lock(locks, lock, std::move(has_timed_out), deadline);
    // The timeout can have passed without any reply, and only a reply shows a conflict.
    if (acquired.code() == ErrorCode::kInterrupted) co_return co_await locks.try_lock(lock);
    co_return acquired;
  });
  if (status.code() != ErrorCode::kWouldBlock) return status;
  return make_error(ErrorCode::kWouldBlock, "another owner holds a conflicting lock: timeout_ms={}",
                    timeout_ms);
}

}  // namespace

extern "C" int shoal_lock_file(shoal_file* file, int type, int timeout_ms) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"file", file}}));
    SHOAL_TRY(check_lock_type(type));
    pb::FileLock lock = make_whole_file_lock(file->get_lock_owner_id(), /*is_flock=*/true);
    lock.set_is_exclusive(type == F_WRLCK);
    return change_lock(*file, type, lock, timeout_ms);
  });
}

extern "C" int shoal_lock_range(shoal_file* file, int type, off_t offset, off_t length, int timeout_ms) {
  return run_call([&]() -> Status {
    SHOAL_ASSIGN(const pb::FileLock lock, make_range_lock(file, type, offset, length));
    if (type == F_RDLCK) SHOAL_TRY(check_readable(file));
    if (type == F_WRLCK) SHOAL_TRY(check_writable(file));
    return change_lock(*file, type, lock, timeout_ms);
  });
}

extern "C" int shoal_find_range_lock(shoal_file* file, int type, off_t offset, off_t length,
                                     struct flock* conflict) {
  return run_call([&]() -> Result<int> {
    SHOAL_ASSIGN(const pb::FileLock lock, make_range_lock(file, type, offset, length));
    SHOAL_TRY(check_not_null({{"conflict", conflict}}));
    if (type == F_UNLCK) return Error{ErrorCode::kInvalidArgument, "type must be F_RDLCK or F_WRLCK"};
    SHOAL_ASSIGN(const std::optional<pb::FileLock> found, file->client.run_task([&](Volume& volume) {
      return get_locks(volume, *file).find_conflict(lock);
    }));
    if (found) *conflict = to_flock(*found);
    return found ? 1 : 0;
  });
}

}  // namespace shoal::c_api
