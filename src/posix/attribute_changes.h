// Changes an inode's mode, owner, ACLs, size and times on behalf of a Caller. References outlive the tasks.
//
// Invariant: a change that only the owner may make commits only if the inode still has the owner that was
// checked. A kernel checks fchmod, fchown and futimens against an owner that may be arbitrarily old.
#pragma once

#include <optional>

#include "client/client.h"
#include "posix/caller.h"

namespace shoal::posix {

struct ChangedInode {
  InodeId inode_id = 0;
  bool is_open_for_writing = false;                 // The change is made through a writable descriptor.
  std::optional<std::uint32_t> kernel_checked_uid;  // The owner against which a kernel checked the change.
  std::optional<Attributes> permissions;            // If they were read during this call; saves a request.
  // The kernel accepted the caller as the owner, and its capabilities are unknown. The change then fails with
  // kStaleHandle if the inode has another owner.
  bool requires_ownership = false;
};

Task<Result<Attributes>> change_attributes(Client& client, const Caller& caller, ChangedInode inode,
                                           AttributeChanges changes);

// Call it before a write. Clears setuid and setgid if the write does, and then updates `inode`.
Task<Status> clear_privilege_bits(Client& client, const Caller& caller, Attributes& inode);

}  // namespace shoal::posix
