// The one FileLocks that a client's handles of an inode share.
// Thread safety: belongs to the Client's event loop. It outlives the pointers that it returns.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/client.h"
#include "client/locks/file_locks.h"

namespace shoal::posix {

class LockTable {
 public:
  explicit LockTable(Client& client) : client_(client) {}

  std::shared_ptr<FileLocks> open_locks(InodeId inode_id);
  // Fails with kLockExpired if a handle of this client has lost a lock on the inode.
  Task<Status> check_locks(InodeId inode_id);

 private:
  Client& client_;
  absl::flat_hash_map<InodeId, std::weak_ptr<FileLocks>> locks_;  // None is expired.
};

}  // namespace shoal::posix
