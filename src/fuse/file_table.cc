#include "fuse/file_table.h"

namespace shoal {

std::uint64_t FileTable::add_handle(const Attributes& permissions, bool is_writable) {
  std::shared_ptr<OpenInode>& inode = inodes_[permissions.inode_id];
  if (!inode) inode = std::make_shared<OpenInode>();
  inode->permissions = permissions;
  ++inode->handle_count;
  handles_[++last_handle_id_] = std::make_shared<OpenDescription>(OpenDescription{
      .inode = inode, .file = client_.open_file(permissions.inode_id), .is_writable = is_writable});
  return last_handle_id_;
}

void FileTable::remove_handle(std::uint64_t handle_id) {
  OpenInode& inode = *get_handle(handle_id)->inode;
  if (--inode.handle_count == 0) inodes_.erase(inode.permissions.inode_id);
  handles_.erase(handle_id);
}

FileLocks& FileTable::get_locks(std::uint64_t handle_id) {
  OpenInode& inode = *get_handle(handle_id)->inode;
  if (!inode.locks) inode.locks = client_.open_locks(inode.permissions.inode_id);
  return *inode.locks;
}

void FileTable::update_permissions(const Attributes& permissions) {
  const auto inode = inodes_.find(permissions.inode_id);
  if (inode != inodes_.end()) inode->second->permissions = permissions;
}

std::vector<std::uint64_t> FileTable::list_handle_ids() const {
  std::vector<std::uint64_t> handle_ids;
  handle_ids.reserve(handles_.size());
  for (const auto& [handle_id, handle] : handles_) handle_ids.push_back(handle_id);
  return handle_ids;
}

}  // namespace shoal
