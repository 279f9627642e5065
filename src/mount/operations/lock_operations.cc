#include <absl/cleanup/cleanup.h>

#include <cerrno>

#include "client/locks/handle_locks.h"
#include "client/locks/lock_conversion.h"
#include "mount/file_system.h"

namespace shoal {
namespace {

// The kernel can reuse the owner id of a flock or OFD lock before it sends the former handle's RELEASE.
void bind_to_handle(pb::FileLock& lock, std::uint64_t handle_id) {
  lock.set_handle_id(handle_id);
  if (lock.is_flock()) lock.set_owner_id(handle_id);
}

void reply_lock(Request& request, const std::optional<pb::FileLock>& lock) {
  struct flock range = {};
  range.l_type = F_UNLCK;
  if (lock) range = to_flock(*lock);
  request.send_reply(fuse_reply_lock, &range);
}

}  // namespace

Task<Status> FileSystem::test_lock(Request& request, std::uint64_t handle_id, pb::FileLock lock) {
  request.enable_abandonment();
  // A killed caller releases its handle, and the query needs the file's FileLocks.
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  const std::uint64_t internal_id = files_.add_internal_handle(handle->node_id, handle->inode->permissions);
  const absl::Cleanup remove_handle = [&] { files_.remove_handle(internal_id); };
  SHOAL_CO_ASSIGN(const std::optional<pb::FileLock> conflict,
                  co_await files_.get_locks(handle_id).find_conflict(std::move(lock)));
  reply_lock(request, conflict);
  co_return {};
}

// F_OFD_GETLK with F_UNLCK.
Task<Status> FileSystem::find_own_lock(Request& request, std::uint64_t handle_id, pb::FileLock range) {
  FileLocks& locks = files_.get_locks(handle_id);
  SHOAL_CO_TRY(co_await locks.check_locks());
  bind_to_handle(range, handle_id);
  reply_lock(request, locks.find_own_lock(range));
  co_return {};
}

Task<Status> FileSystem::acquire_lock(Request& request, std::uint64_t handle_id, pb::FileLock lock,
                                      bool is_blocking) {
  FileLocks& locks = files_.get_locks(handle_id);
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  std::function<bool()> is_interrupted;
  if (is_blocking) is_interrupted = [&] { return is_closing_ || request.is_interrupted(); };
  bind_to_handle(lock, handle_id);
  const bool had_locks = locks.has_locks_of_owner(lock);
  Status status = co_await acquire_handle_lock(locks, lock, is_interrupted);
  // The position after an append comes from the size that the kernel has.
  if (status && handle->inode->cache) {
    static_cast<void>(co_await handle->inode->cache->renew_watch());
    co_await handle->inode->cache->wait_until_applied();
    // Those waits can outlast the lock.
    status = co_await locks.check_locks();
    if (!status && !had_locks) static_cast<void>(co_await locks.unlock(lock));
  }
  // The kernel turns EINTR into a restart of the call, which is right only after a signal.
  if (is_blocking && is_closing_) request.send_reply(fuse_reply_err, ENOTCONN);
  co_return status;
}

Task<Status> FileSystem::release_lock(Request& /*request*/, std::uint64_t handle_id, pb::FileLock range) {
  bind_to_handle(range, handle_id);
  SHOAL_CO_TRY(co_await client_.get_write_queue(files_.get_handle(handle_id)->inode->permissions.inode_id)
                   ->drain_writes());
  co_return co_await files_.get_locks(handle_id).unlock(std::move(range));
}

}  // namespace shoal
