#include "posix/caller.h"

namespace shoal {

bool Caller::is_in_group(std::uint32_t group_id) const {
  return gid == group_id || (has_supplementary_group && has_supplementary_group(group_id));
}

bool Caller::may_keep_privilege_bits() const {
  return keeps_privilege_bits ? *keeps_privilege_bits : is_root();
}

bool Caller::needs_check(const Attributes& inode) const {
  if (check_scope != CheckScope::kInodesOfRoot) return check_scope == CheckScope::kAllInodes;
  return inode.uid == 0 || inode.gid == 0 || !inode.access_acl.empty();
}

Caller discard_kernel_checks(Caller caller) {
  caller.check_scope = CheckScope::kAllInodes;
  return caller;
}

Caller squash_root(Caller caller) {
  if (caller.uid == 0) return {.uid = kAnonymousId, .gid = kAnonymousId, .umask = caller.umask};
  if (caller.gid == 0) caller.gid = kAnonymousId;
  if (caller.check_scope == CheckScope::kNoInodes) caller.check_scope = CheckScope::kInodesOfRoot;
  caller.has_supplementary_group = [has_group = caller.has_supplementary_group](std::uint32_t group_id) {
    return group_id != 0 && has_group && has_group(group_id);
  };
  return caller;
}

}  // namespace shoal
