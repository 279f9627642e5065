// Only the "user" namespace is stored. The probes for ACLs, security labels and capabilities get EOPNOTSUPP
// without a request to a server, after which ls and cp stop asking.
#include <cerrno>

#include "client/extended_attributes.h"
#include "fuse/file_system.h"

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
  SHOAL_CO_TRY(check_attribute_namespace(name));
  request.enable_abandonment();
  const InodeId inode_id = nodes_.get_inode_id(node_id);
  SHOAL_CO_TRY(map_missing_inode(co_await check_node_access(request.get_caller(), node_id, R_OK)));
  SHOAL_CO_ASSIGN(const std::string value,
                  map_missing_inode(co_await fetch_attribute_value(client_, inode_id, std::move(name))));
  reply_value(request, value, max_size);
  co_return {};
}

Task<Status> FileSystem::list_extended_attributes(Request& request, NodeId node_id, std::size_t max_size) {
  request.enable_abandonment();
  SHOAL_CO_ASSIGN(const std::string names,
                  map_missing_inode(co_await fetch_attribute_names(client_, nodes_.get_inode_id(node_id))));
  reply_value(request, names, max_size);
  co_return {};
}

Task<Status> FileSystem::set_extended_attribute(Request& request, NodeId node_id, std::string name,
                                                std::optional<std::string> value, int flags) {
  SHOAL_CO_TRY(check_attribute_namespace(name));
  if (const Caller& caller = request.get_caller(); !caller.is_root()) {
    SHOAL_CO_ASSIGN(const Attributes permissions, map_missing_inode(co_await get_permissions(node_id)));
    SHOAL_CO_TRY(check_extended_attribute_change(caller, permissions));
  }
  co_return map_missing_inode(co_await client_.set_extended_attribute(
      nodes_.get_inode_id(node_id), std::move(name), std::move(value), to_attribute_mode(flags)));
}

}  // namespace shoal
