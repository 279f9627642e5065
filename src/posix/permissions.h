// The POSIX permission rules, as Linux applies them, with uid 0 as the only privileged user.
// These functions do no I/O and use only the mode, uid, gid and access ACL of an Attributes. The checks pass
// for an inode outside the caller's CheckScope, unless an unmapped owning group restricts the caller.
#pragma once

#include <unistd.h>

#include <cstdint>

#include "base/common/result.h"
#include "client/types.h"
#include "posix/caller.h"

namespace shoal {

// `access_mask` is a combination of R_OK, W_OK and X_OK.
Status check_access(const Caller& caller, const Attributes& inode, int access_mask);
// Returns those of R_OK and X_OK that a kernel grants only because it ignores an unmapped owning group. It
// refuses every write to such an inode.
int get_access_withheld_by_unmapped_group(const Caller& caller, const Attributes& inode);

// Returns true if `caller` may remove or rename only its own files in `directory`.
bool is_restricted_by_sticky_bit(const Caller& caller, const Attributes& directory);

bool may_set_group_id_bit(const Caller& caller, std::uint32_t group_id);

// Sets the uid, the gid and the setgid bit of a `file` that `caller` creates in `directory`.
void set_owner(const Caller& caller, const Attributes& directory, NewFile& file);

// The rule of Linux's fs.protected_hardlinks: another user's file must be regular, readable and writable.
Status check_link_source(const Caller& caller, const Attributes& inode);

// Returns the setuid and setgid bits of `inode` that a write or truncation by `caller` clears.
std::uint32_t get_bits_cleared_by_write(const Caller& caller, const Attributes& inode);

// True if `changes` sets no field, and so needs no permission.
bool is_empty(const AttributeChanges& changes);

// Checks chmod, chown, truncate and utimensat, and adds the clearing of setuid and setgid that they imply.
// `is_open_for_writing` tells that the change is made through a writable descriptor.
Result<AttributeChanges> authorize_changes(const Caller& caller, const Attributes& inode,
                                           AttributeChanges changes, bool is_open_for_writing);

// Checks setting or removing an extended attribute in the "user" namespace.
Status check_extended_attribute_change(const Caller& caller, const Attributes& inode);

}  // namespace shoal
