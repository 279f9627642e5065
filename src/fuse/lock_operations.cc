#include <cerrno>

#include "client/handle_locks.h"
#include "client/lock_conversion.h"
#include "fuse/file_system.h"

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
  std::function<bool()> is_interrupted;
  if (is_blocking) is_interrupted = [&] { return is_closing_ || request.is_interrupted(); };
  const Status status = co_await acquire_handle_lock(*handle->file, locks, lock, is_interrupted);
  // Not before the wait, during which another thread may close the descriptor.
  handle->lock_owners.emplace(lock.owner_id(), lock.is_flock());
  // The position after an append comes from the size that the kernel has.
  if (status && handle->inode->cache) {
    static_cast<void>(co_await handle->inode->cache->renew_watch());
    co_await handle->inode->cache->wait_until_applied();
  }
  // The kernel turns EINTR into a restart of the call, which is right only after a signal.
  if (is_blocking && is_closing_) request.send_reply(fuse_reply_err, ENOTCONN);
  co_return status;
}

Task<Status> FileSystem::release_lock(Request& /*request*/, std::uint64_t handle_id, pb::FileLock range) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  co_return co_await release_handle_lock(*handle->file, files_.get_locks(handle_id), std::move(range));
}

}  // namespace shoal
