#include <cerrno>

#include "fuse/file_system.h"
#include "fuse/lock_conversion.h"

namespace shoal {

Task<Status> FileSystem::test_lock(Request& request, std::uint64_t handle_id, pb::FileLock lock) {
  SHOAL_CO_ASSIGN(const std::optional<pb::FileLock> conflict,
                  co_await files_.get_locks(handle_id).find_conflict(std::move(lock)));
  struct flock range = {};
  range.l_type = F_UNLCK;
  if (conflict) range = to_flock(*conflict);
  request.send_reply(fuse_reply_lock, &range);
  co_return {};
}

Task<Status> FileSystem::acquire_lock(Request& request, std::uint64_t handle_id, pb::FileLock lock,
                                      bool is_blocking) {
  FileLocks& locks = files_.get_locks(handle_id);
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  handle->lock_owners.emplace(lock.owner_id(), lock.is_flock());
  // A conversion gives up an exclusive lock, as release_lock does.
  SHOAL_CO_TRY(co_await handle->file->sync());
  const Status status = co_await locks.try_lock(lock);
  if (status.code() != ErrorCode::kWouldBlock) co_return status;
  // As on a local file system, a conversion drops the old flock, so two readers that upgrade do not deadlock.
  if (lock.is_flock()) SHOAL_CO_TRY(co_await locks.unlock(lock));
  if (!is_blocking) co_return status;
  const Status waited =
      co_await locks.wait_for_lock(std::move(lock), [&] { return is_closing_ || request.is_interrupted(); });
  // The kernel turns EINTR into a restart of the call, which is right only after a signal.
  if (is_closing_) request.send_reply(fuse_reply_err, ENOTCONN);
  co_return waited;
}

// Buffered writes are saved first, so the next holder neither waits for a recall nor misses lost writes.
Task<Status> FileSystem::release_lock(Request& /*request*/, std::uint64_t handle_id, pb::FileLock range) {
  const Status synced = co_await files_.get_handle(handle_id)->file->sync();
  SHOAL_CO_TRY(co_await files_.get_locks(handle_id).unlock(std::move(range)));
  co_return synced;
}

}  // namespace shoal
