#include "posix/permissions.h"

#include "posix/acl.h"

namespace shoal {
namespace {

constexpr int kOwnerShift = 6;
constexpr int kGroupShift = 3;

bool is_granted(std::uint32_t mode_bits, int access_mask) {
  return (static_cast<std::uint32_t>(access_mask) & ~mode_bits & S_IRWXO) == 0;
}

// For a caller other than the owner. The group bits of the mode are the mask.
bool is_granted_by_acl(const Caller& caller, const Attributes& inode, int access_mask) {
  const Result<Acl> acl = parse_acl(inode.access_acl);
  if (!acl) return false;
  bool is_in_listed_group = false;
  for (const AclEntry& entry : *acl) {
    const bool grants_access = is_granted(entry.permissions & (inode.mode >> kGroupShift), access_mask);
    if (entry.tag == ACL_USER && entry.id == caller.uid) return grants_access;
    if ((entry.tag == ACL_GROUP_OBJ && caller.is_in_group(inode.gid)) ||
        (entry.tag == ACL_GROUP && caller.is_in_group(entry.id))) {
      if (grants_access) return true;
      is_in_listed_group = true;
    }
  }
  return !is_in_listed_group && is_granted(inode.mode, access_mask);
}

bool is_granted_to_user(const Caller& caller, const Attributes& inode, int access_mask) {
  if (caller.uid == inode.uid) return is_granted(inode.mode >> kOwnerShift, access_mask);
  // Linux ignores an ACL whose mask is empty.
  if (!inode.access_acl.empty() && (inode.mode & S_IRWXG) != 0)
    return is_granted_by_acl(caller, inode, access_mask);
  const bool is_granted_to_group = is_granted(inode.mode >> kGroupShift, access_mask);
  const bool is_granted_to_others = is_granted(inode.mode, access_mask);
  if (is_granted_to_group == is_granted_to_others) return is_granted_to_others;
  return caller.is_in_group(inode.gid) ? is_granted_to_group : is_granted_to_others;
}

// No capability overrides the permissions of an inode with an unmapped id.
bool is_denied_to_unmapped_group(const Caller& caller, const Attributes& inode, int access_mask) {
  if (!caller.may_have_unmapped_group || !caller.may_have_unmapped_group(inode.gid)) return false;
  Caller member = caller;
  member.has_supplementary_group = [&](std::uint32_t gid) {
    return gid == inode.gid || caller.is_in_group(gid);
  };
  return !is_granted_to_user(member, inode, access_mask);
}

// Unknown groups grant access only if a kernel checks them, and cannot grant it through the squashed group 0.
bool is_granted_to_caller(const Caller& caller, const Attributes& inode, int access_mask) {
  if (!caller.has_unknown_groups) return is_granted_to_user(caller, inode, access_mask);
  if (is_granted_to_user({.uid = caller.uid, .gid = caller.gid}, inode, access_mask)) return true;
  return caller.check_scope != CheckScope::kAllInodes && is_granted_to_user(caller, inode, access_mask) &&
         !is_granted_to_user({.uid = caller.uid, .gid = 0}, inode, access_mask);
}

bool has_access(const Caller& caller, const Attributes& inode, int access_mask) {
  if (is_denied_to_unmapped_group(caller, inode, access_mask)) return false;
  if (!caller.needs_check(inode) || is_granted_to_caller(caller, inode, access_mask)) return true;
  const bool is_executable = S_ISDIR(inode.mode) || (inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  return ((access_mask & X_OK) == 0 || is_executable) && caller.is_root();
}

bool is_setgid_executable(std::uint32_t mode) { return (mode & S_ISGID) != 0 && (mode & S_IXGRP) != 0; }

// Without group execution the setgid bit grants no privilege, so members of the group keep it.
std::uint32_t get_privilege_bits(const Caller& caller, const Attributes& inode) {
  const auto may_keep_group_id = [&] {
    return may_set_group_id_bit(caller, inode.gid) ||
           (caller.has_capabilities_over && caller.has_capabilities_over(inode.uid, inode.gid));
  };
  const bool clears_group_id =
      (inode.mode & S_ISGID) != 0 && ((inode.mode & S_IXGRP) != 0 || !may_keep_group_id());
  return (inode.mode & S_ISUID) | (clears_group_id ? S_ISGID : 0);
}

Status check_ownership_change(const Caller& caller, const Attributes& inode,
                              const AttributeChanges& changes) {
  if ((!changes.uid && !changes.gid) || caller.is_root()) return {};
  const std::uint32_t group_id = changes.gid.value_or(inode.gid);
  const bool is_permitted = caller.uid == inode.uid && changes.uid.value_or(inode.uid) == inode.uid &&
                            (group_id == inode.gid || caller.is_in_group(group_id));
  return is_permitted ? Status() : Status(ErrorCode::kNotPermitted);
}

Status check_time_change(const Caller& caller, const Attributes& inode, const AttributeChanges& changes) {
  if ((!changes.access_time && !changes.modification_time) || caller.is_owner_or_root(inode)) return {};
  const bool is_touch = changes.access_time == kCurrentTime && changes.modification_time == kCurrentTime;
  return is_touch ? check_access(caller, inode, W_OK) : Status(ErrorCode::kNotPermitted);
}

}  // namespace

bool may_set_group_id_bit(const Caller& caller, std::uint32_t group_id) {
  return caller.gid == group_id || caller.may_keep_privilege_bits() || caller.is_in_group(group_id);
}

Status check_access(const Caller& caller, const Attributes& inode, int access_mask) {
  if (caller.is_read_only && (access_mask & W_OK) != 0) return ErrorCode::kReadOnly;
  return has_access(caller, inode, access_mask) ? Status() : Status(ErrorCode::kAccessDenied);
}

int get_access_withheld_by_unmapped_group(const Caller& caller, const Attributes& inode) {
  int withheld_mask = 0;
  for (const int access_mask : {R_OK, X_OK}) {
    if (is_denied_to_unmapped_group(caller, inode, access_mask) &&
        is_granted_to_user(caller, inode, access_mask))
      withheld_mask |= access_mask;
  }
  return withheld_mask;
}

bool is_restricted_by_sticky_bit(const Caller& caller, const Attributes& directory) {
  return (directory.mode & S_ISVTX) != 0 && !caller.is_owner_or_root(directory);
}

void set_owner(const Caller& caller, const Attributes& directory, NewFile& file) {
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  file.uid = caller.uid;
  file.gid = inherits_group ? directory.gid : caller.gid;
  if (S_ISDIR(file.mode)) {
    if (inherits_group) file.mode |= S_ISGID;
  } else if (is_setgid_executable(file.mode) && caller.needs_check(directory) &&
             !may_set_group_id_bit(caller, file.gid)) {
    file.mode &= ~S_ISGID;
  }
}

Status check_link_source(const Caller& caller, const Attributes& inode) {
  if (!caller.needs_check(inode) || caller.is_owner_or_root(inode)) return {};
  const bool is_safe = S_ISREG(inode.mode) && (inode.mode & S_ISUID) == 0 &&
                       !is_setgid_executable(inode.mode) && has_access(caller, inode, R_OK | W_OK);
  return is_safe ? Status() : Status(ErrorCode::kNotPermitted);
}

std::uint32_t get_bits_cleared_by_write(const Caller& caller, const Attributes& inode) {
  return (inode.mode & (S_ISUID | S_ISGID)) == 0 || caller.may_keep_privilege_bits()
             ? 0
             : get_privilege_bits(caller, inode);
}

bool is_empty(const AttributeChanges& changes) {
  return !changes.permissions && !changes.uid && !changes.gid && !changes.size && !changes.access_time &&
         !changes.modification_time && !changes.access_acl && !changes.default_acl && !changes.is_chown;
}

Result<AttributeChanges> authorize_changes(const Caller& caller, const Attributes& inode,
                                           AttributeChanges changes, bool is_open_for_writing) {
  if (changes.size && !is_open_for_writing) SHOAL_TRY(check_access(caller, inode, W_OK));
  if (caller.needs_check(inode)) {
    SHOAL_TRY(check_ownership_change(caller, inode, changes));
    SHOAL_TRY(check_time_change(caller, inode, changes));
    if ((changes.permissions || changes.access_acl || changes.default_acl) && !caller.is_owner_or_root(inode))
      return ErrorCode::kNotPermitted;
    if (changes.permissions && (*changes.permissions & S_ISGID) != 0 &&
        !may_set_group_id_bit(caller, changes.gid.value_or(inode.gid))) {
      *changes.permissions &= ~S_ISGID;
    }
  }
  const bool has_ids = changes.uid || changes.gid;
  // A non-member may only keep the group, so it must not restore it after a concurrent change.
  if (changes.gid == inode.gid && caller.needs_check(inode) && !caller.is_root() &&
      !caller.is_in_group(inode.gid))
    changes.gid.reset();
  if (changes.permissions) return changes;
  std::uint32_t cleared_bits = changes.size ? get_bits_cleared_by_write(caller, inode) : 0;
  if ((has_ids || changes.is_chown) && !S_ISDIR(inode.mode)) cleared_bits = get_privilege_bits(caller, inode);
  if (cleared_bits == 0) return changes;
  // The kernel checks no permission for a chown without ids.
  if (changes.is_chown && !has_ids && !caller.is_owner_or_root(inode)) return ErrorCode::kNotPermitted;
  changes.kept_permissions = ALLPERMS & ~cleared_bits;
  changes.permissions = inode.mode & changes.kept_permissions;
  return changes;
}

Status check_extended_attribute_change(const Caller& caller, const Attributes& inode) {
  if (!S_ISREG(inode.mode) && !S_ISDIR(inode.mode))
    return Error{ErrorCode::kNotPermitted, "only regular files and directories have extended attributes"};
  if (S_ISDIR(inode.mode) && caller.needs_check(inode) && is_restricted_by_sticky_bit(caller, inode))
    return ErrorCode::kNotPermitted;
  return check_access(caller, inode, W_OK);
}

}  // namespace shoal
