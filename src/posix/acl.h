// POSIX access control lists, in the format of Linux's attributes system.posix_acl_access and _default.
//
// Invariant: the mode is the authority for an access ACL's entries of the owner, the mask and others. So
// chmod changes no stored ACL, and the two never disagree. An access ACL without a mask is stored as the mode
// alone.
#pragma once

#include <linux/posix_acl.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/result.h"
#include "client/types.h"

namespace shoal {

struct AclEntry {
  std::uint16_t tag = 0;          // ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_GROUP, ACL_MASK or ACL_OTHER.
  std::uint16_t permissions = 0;  // A combination of R_OK, W_OK and X_OK.
  std::uint32_t id = UINT32_MAX;  // With ACL_USER and ACL_GROUP.

  friend bool operator==(const AclEntry&, const AclEntry&) = default;
};

using Acl = std::vector<AclEntry>;

// No bytes, or a header alone, give no entries. Fails unless the entries are valid as acl(5) defines it.
Result<Acl> parse_acl(std::string_view bytes);
// No entries give no bytes.
std::string encode_acl(const Acl& acl);

// Returns no entries if the inode has no access ACL.
Result<Acl> get_access_acl(const Attributes& inode);
// True if `acl` says more than the nine permission bits of a mode can.
bool is_extended(const Acl& acl);
std::uint32_t to_mode_bits(const Acl& acl);

// Derives the mode and the ACLs of a new `file` from the default ACL of `directory`, or else from `umask`.
Status inherit_permissions(const Attributes& directory, std::uint32_t umask, NewFile& file);

}  // namespace shoal
