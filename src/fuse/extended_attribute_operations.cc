// The probes for security labels and capabilities get EOPNOTSUPP without a request to a server.
#include <linux/xattr.h>

#include <cerrno>

#include "fuse/file_system.h"
#include "fuse/volume_attribute.h"
#include "posix/extended_attributes.h"

namespace shoal {
namespace {

void reply_value(Request& request, std::string_view value, std::size_t max_size) {
  if (max_size == 0) {
    request.send_reply(fuse_reply_xattr, value.size());
  } else if (value.size() > max_size) {
    request.send_reply(fuse_reply_err, ERANGE);
  } else {
    request.send_reply(fuse_reply_buf, value.data(), value.size());
  }
}

}  // namespace

Task<Status> FileSystem::get_extended_attribute(Request& request, NodeId node_id, std::string name,
                                                std::size_t max_size) {
  if (name == kVolumeIdAttributeName) {
    reply_value(request, std::to_string(client_.get_router().get_layout().get_volume_id()), max_size);
    co_return {};
  }
  SHOAL_CO_TRY(posix::check_attribute_name(name));
  request.enable_abandonment();
  const InodeId inode_id = nodes_.get_inode_id(node_id);
  const bool is_acl = name == XATTR_NAME_POSIX_ACL_ACCESS || name == XATTR_NAME_POSIX_ACL_DEFAULT;
  const Result<std::string> fetched =
      co_await posix::get_extended_attribute(client_, request.get_caller(), inode_id, std::move(name));
  // The kernel would cache the reply without a time limit, unless an invalidation overtakes it.
  if (is_acl) kernel_.invalidate_attributes(node_id);
  // A permission check reads the ACL of a removed directory or FIFO.
  if (fetched.code() == ErrorCode::kNotFound && nodes_.find_last_attributes(node_id))
    co_return ErrorCode::kNoAttribute;
  SHOAL_CO_ASSIGN(const std::string value, map_missing_inode(fetched));
  reply_value(request, value, max_size);
  co_return {};
}

Task<Status> FileSystem::list_extended_attributes(Request& request, NodeId node_id, std::size_t max_size) {
  request.enable_abandonment();
  SHOAL_CO_ASSIGN(const std::string names, map_missing_inode(co_await posix::list_extended_attributes(
                                               client_, nodes_.get_inode_id(node_id))));
  reply_value(request, names, max_size);
  co_return {};
}

Task<Status> FileSystem::set_extended_attribute(Request& request, NodeId node_id, std::string name,
                                                std::optional<std::string> value, int flags) {
  SHOAL_CO_TRY(posix::check_attribute_name(name));
  posix::ChangedInode inode = make_changed_inode(request, node_id, /*is_open_for_writing=*/false);
  co_return map_missing_inode(co_await posix::set_extended_attribute(
      client_, request.get_caller(), std::move(inode), std::move(name), std::move(value), flags));
}

}  // namespace shoal
