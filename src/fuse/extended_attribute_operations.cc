// Only the "user" namespace is stored. The probes for ACLs, security labels and capabilities get EOPNOTSUPP
// without a request to a server, after which ls and cp stop asking.
#include <sys/xattr.h>

#include <cerrno>

#include "fuse/file_system.h"

namespace shoal {
namespace {

Status check_namespace(std::string_view name) {
  constexpr std::string_view kPrefix = "user.";
  if (!name.starts_with(kPrefix)) return ErrorCode::kUnsupported;
  return name == kPrefix ? Status(ErrorCode::kInvalidArgument) : Status();
}

void reply_value(Request& request, std::string_view value, std::size_t max_size) {
  if (max_size == 0) {
    request.send_reply(fuse_reply_xattr, value.size());
  } else if (value.size() > max_size) {
    request.send_reply(fuse_reply_err, ERANGE);
  } else {
    request.send_reply(fuse_reply_buf, value.data(), value.size());
  }
}

ExtendedAttributeMode to_attribute_mode(int flags) {
  if ((flags & XATTR_CREATE) != 0) return ExtendedAttributeMode::kCreate;
  return (flags & XATTR_REPLACE) != 0 ? ExtendedAttributeMode::kReplace
                                      : ExtendedAttributeMode::kCreateOrReplace;
}

}  // namespace

Task<Status> FileSystem::get_extended_attribute(Request& request, NodeId node_id, std::string name,
                                                std::size_t max_size) {
  SHOAL_CO_TRY(check_namespace(name));
  request.enable_abandonment();
  const InodeId inode_id = nodes_.get_inode_id(node_id);
  SHOAL_CO_TRY(map_missing_inode(co_await check_node_access(request.get_caller(), node_id, R_OK)));
  SHOAL_CO_ASSIGN(const auto attributes,
                  map_missing_inode(co_await client_.get_extended_attributes(inode_id)));
  const auto attribute = std::ranges::find(attributes, name, &std::pair<std::string, std::string>::first);
  if (attribute == attributes.end()) co_return ErrorCode::kNoAttribute;
  reply_value(request, attribute->second, max_size);
  co_return {};
}

Task<Status> FileSystem::list_extended_attributes(Request& request, NodeId node_id, std::size_t max_size) {
  request.enable_abandonment();
  SHOAL_CO_ASSIGN(const auto attributes,
                  map_missing_inode(co_await client_.get_extended_attributes(nodes_.get_inode_id(node_id))));
  std::string names;
  for (const auto& [name, value] : attributes) {
    if (check_namespace(name)) names.append(name).push_back('\0');
  }
  reply_value(request, names, max_size);
  co_return {};
}

Task<Status> FileSystem::set_extended_attribute(Request& request, NodeId node_id, std::string name,
                                                std::optional<std::string> value, int flags) {
  SHOAL_CO_TRY(check_namespace(name));
  if (const Caller& caller = request.get_caller(); !caller.is_root()) {
    SHOAL_CO_ASSIGN(const Attributes permissions, map_missing_inode(co_await get_permissions(node_id)));
    SHOAL_CO_TRY(check_extended_attribute_change(caller, permissions));
  }
  co_return map_missing_inode(co_await client_.set_extended_attribute(
      nodes_.get_inode_id(node_id), std::move(name), std::move(value), to_attribute_mode(flags)));
}

}  // namespace shoal
