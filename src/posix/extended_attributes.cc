#include "posix/extended_attributes.h"

#include <sys/xattr.h>

#include <algorithm>

#include "client/data/incomplete_files.h"
#include "posix/acl.h"
#include "posix/permissions.h"

namespace shoal::posix {
namespace {

constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kAccessAclName = "system.posix_acl_access";
constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

bool is_acl_name(std::string_view name) { return name == kAccessAclName || name == kDefaultAclName; }

ExtendedAttributeMode to_attribute_mode(int flags) {
  if ((flags & XATTR_CREATE) != 0) return ExtendedAttributeMode::kCreate;
  return (flags & XATTR_REPLACE) != 0 ? ExtendedAttributeMode::kReplace
                                      : ExtendedAttributeMode::kCreateOrReplace;
}

Result<std::string> get_acl_value(const Attributes& inode, std::string_view name) {
  SHOAL_ASSIGN(const Acl acl, name == kAccessAclName ? get_access_acl(inode) : parse_acl(inode.default_acl));
  if (acl.empty()) return ErrorCode::kNoAttribute;
  return encode_acl(acl);
}

Result<std::string> get_user_value(const AttributeList& attributes, std::string_view name) {
  const auto attribute = std::ranges::find(attributes, name, &AttributeList::value_type::first);
  if (attribute == attributes.end()) return ErrorCode::kNoAttribute;
  return attribute->second;
}

Result<AttributeChanges> make_acl_change(const Caller& caller, const Attributes& inode, std::string_view name,
                                         std::string_view value) {
  if (S_ISLNK(inode.mode)) return Error{ErrorCode::kUnsupported, "a symbolic link has no ACL"};
  SHOAL_ASSIGN(const Acl acl, parse_acl(value));
  if (name == kDefaultAclName) {
    if (acl.empty() || S_ISDIR(inode.mode)) return AttributeChanges{.default_acl = encode_acl(acl)};
    return Error{ErrorCode::kAccessDenied, "only a directory has a default ACL"};
  }
  AttributeChanges changes{.access_acl = is_extended(acl) ? encode_acl(acl) : ""};
  if (acl.empty()) return changes;
  changes.permissions = to_mode_bits(acl);
  changes.kept_permissions = S_ISUID | S_ISVTX | (may_set_group_id_bit(caller, inode.gid) ? S_ISGID : 0);
  return changes;
}

Result<std::string> describe_incomplete_file(const Attributes& inode) {
  if (!inode.is_incomplete) return ErrorCode::kNoAttribute;
  return fmt::format("saved_bytes={}", inode.size);
}

Task<Status> accept_incomplete_file(Client& client, const Caller& caller, InodeId inode_id) {
  while (true) {
    SHOAL_CO_ASSIGN(const Attributes inode, co_await client.get_attributes(inode_id));
    SHOAL_CO_TRY(describe_incomplete_file(inode));
    if (!discard_kernel_checks(caller).is_owner_or_root(inode)) co_return ErrorCode::kNotPermitted;
    const Status status = co_await client.accept_incomplete_file(inode_id, inode.uid);
    if (status.code() != ErrorCode::kConflict) co_return status;
  }
}

}  // namespace

Status check_attribute_name(std::string_view name) {
  if (!name.starts_with(kUserPrefix) && !is_acl_name(name) && name != kIncompleteAttributeName)
    return ErrorCode::kUnsupported;
  return name == kUserPrefix ? Status(ErrorCode::kInvalidArgument) : Status();
}

Task<Result<std::string>> get_extended_attribute(Client& client, const Caller& caller, InodeId inode_id,
                                                 std::string name) {
  if (name == kIncompleteAttributeName) {
    SHOAL_CO_ASSIGN(const Attributes inode, co_await client.get_attributes(inode_id));
    co_return describe_incomplete_file(inode);
  }
  if (is_acl_name(name) || caller.check_scope != CheckScope::kNoInodes) {
    SHOAL_CO_ASSIGN(const Attributes inode, co_await client.get_permissions(inode_id));
    if (is_acl_name(name)) co_return get_acl_value(inode, name);
    SHOAL_CO_TRY(check_access(caller, inode, R_OK));
  }
  SHOAL_CO_ASSIGN(const auto attributes, co_await client.get_extended_attributes(inode_id));
  co_return get_user_value(attributes, name);
}

Result<std::string> get_extended_attribute(const Caller& caller, const Attributes& inode,
                                           const AttributeList& attributes, std::string_view name) {
  if (is_acl_name(name)) return get_acl_value(inode, name);
  if (name == kIncompleteAttributeName) return describe_incomplete_file(inode);
  SHOAL_TRY(check_access(caller, inode, R_OK));
  return get_user_value(attributes, name);
}

Task<Result<std::string>> list_extended_attributes(Client& client, InodeId inode_id) {
  SHOAL_CO_ASSIGN(const auto attributes, co_await client.get_extended_attributes(inode_id));
  SHOAL_CO_ASSIGN(const Attributes inode, co_await client.get_permissions(inode_id));
  co_return list_extended_attributes(inode, attributes);
}

std::string list_extended_attributes(const Attributes& inode, const AttributeList& attributes) {
  std::string names;
  for (const auto& [name, value] : attributes) {
    if (name.starts_with(kUserPrefix) && check_attribute_name(name)) names.append(name).push_back('\0');
  }
  // Programs copy attributes in this order, and an ACL can remove the permission to set the others.
  if (!inode.access_acl.empty()) names.append(kAccessAclName).push_back('\0');
  if (!inode.default_acl.empty()) names.append(kDefaultAclName).push_back('\0');
  return names;
}

// As on Linux, an ACL ignores `flags`, and removing one that does not exist succeeds.
Task<Status> set_extended_attribute(Client& client, const Caller& caller, ChangedInode inode,
                                    std::string name, std::optional<std::string> value, int flags) {
  if (caller.is_read_only) co_return ErrorCode::kReadOnly;
  if (name == kIncompleteAttributeName) {
    if (value) co_return ErrorCode::kNotPermitted;
    co_return co_await accept_incomplete_file(client, caller, inode.inode_id);
  }
  if (!inode.permissions && (is_acl_name(name) || caller.check_scope != CheckScope::kNoInodes)) {
    SHOAL_CO_ASSIGN(inode.permissions, co_await client.get_permissions(inode.inode_id));
  }
  if (inode.permissions && is_acl_name(name)) {
    SHOAL_CO_ASSIGN(AttributeChanges changes,
                    make_acl_change(caller, *inode.permissions, name, value.value_or("")));
    co_return to_status(co_await change_attributes(client, caller, std::move(inode), std::move(changes)));
  }
  if (inode.permissions) SHOAL_CO_TRY(check_extended_attribute_change(caller, *inode.permissions));
  co_return co_await client.set_extended_attribute(inode.inode_id, std::move(name), std::move(value),
                                                   to_attribute_mode(flags));
}

}  // namespace shoal::posix
