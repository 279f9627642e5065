#include "mount/file_system.h"

namespace shoal {

Task<Status> FileSystem::open_directory(Request& request, NodeId node_id, int flags) {
  request.enable_abandonment();
  const InodeId inode_id = nodes_.get_inode_id(node_id);
  const InodeId parent_id = nodes_.get_parent_inode_id(node_id);
  const Status status = co_await check_node_access(request.get_caller(), node_id, R_OK);
  // A removed directory can be opened, and has no entries.
  if (status.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(status);
  fuse_file_info info = {};
  info.fh = ++last_directory_handle_id_;
  if (request.send_reply(fuse_reply_open, &info)) {
    accesses_.add_directory_handle(info.fh, node_id, flags);
    directories_[info.fh] = std::make_shared<DirectoryHandle>(
        loop_, inode_id, parent_id, [this, inode_id] { return client_.open_directory(inode_id); });
  }
  co_return {};
}

Task<Status> FileSystem::read_directory(Request& request, std::uint64_t handle_id, std::uint64_t offset,
                                        std::size_t max_size) {
  request.enable_abandonment();
  const std::shared_ptr<DirectoryHandle> directory = directories_.at(handle_id);
  accesses_.record_listing(handle_id);
  SHOAL_CO_ASSIGN(const std::string entries, co_await directory->read_entries(offset, max_size));
  request.send_reply(fuse_reply_buf, entries.data(), entries.size());
  co_return {};
}

Task<Status> FileSystem::release_directory(Request& /*request*/, std::uint64_t handle_id) {
  directories_.erase(handle_id);
  accesses_.remove_directory_handle(handle_id);
  co_return {};
}

}  // namespace shoal
