// The regular files that are open on this mount.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <vector>

#include "client/client.h"
#include "client/file_locks.h"

namespace shoal {

// What the handles of one inode share.
struct OpenInode {
  // The mode, uid and gid that this mount saw last. They decide whether a write clears setuid and setgid.
  Attributes permissions;
  std::unique_ptr<FileLocks> locks;  // Null until the first lock request.
  std::size_t handle_count = 0;
};

// One open file description.
struct OpenDescription {
  std::shared_ptr<OpenInode> inode;
  std::unique_ptr<OpenFile> file;
  bool is_writable = false;
  // Who has locked through this handle and not closed it, as (owner id, is flock).
  absl::flat_hash_set<std::pair<std::uint64_t, bool>> lock_owners;
};

class FileTable {
 public:
  explicit FileTable(Client& client) : client_(client) {}

  std::uint64_t add_handle(const Attributes& permissions, bool is_writable);
  // The result is shared, because a killed caller's read may outlive its handle.
  std::shared_ptr<OpenDescription> get_handle(std::uint64_t handle_id) { return handles_.at(handle_id); }
  void remove_handle(std::uint64_t handle_id);
  FileLocks& get_locks(std::uint64_t handle_id);

  // Has no effect unless the inode is open.
  void update_permissions(const Attributes& permissions);
  [[nodiscard]] std::vector<std::uint64_t> list_handle_ids() const;

 private:
  Client& client_;
  std::uint64_t last_handle_id_ = 0;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<OpenDescription>> handles_;
  absl::flat_hash_map<InodeId, std::shared_ptr<OpenInode>> inodes_;
};

}  // namespace shoal
