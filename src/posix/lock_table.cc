#include "posix/lock_table.h"

namespace shoal::posix {

std::shared_ptr<FileLocks> LockTable::open_locks(InodeId inode_id) {
  if (const auto position = locks_.find(inode_id); position != locks_.end()) return position->second.lock();
  std::shared_ptr<FileLocks> locks(client_.open_locks(inode_id).release(),
                                   [this, inode_id](FileLocks* unused) {
                                     locks_.erase(inode_id);
                                     delete unused;
                                   });
  locks_.emplace(inode_id, locks);
  return locks;
}

Task<Status> LockTable::check_locks(InodeId inode_id) {
  if (!locks_.contains(inode_id)) co_return {};
  const std::shared_ptr<FileLocks> locks = open_locks(inode_id);
  co_return co_await locks->check_locks();
}

}  // namespace shoal::posix
