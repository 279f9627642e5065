#include "state/namespace/privilege_bits.h"

#include "protocol/file_lock_rules.h"
#include "state/namespace/inodes.h"

namespace shoal {

// Without group execution, setgid grants no privilege.
Status clear_privilege_bits(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome) {
  const std::uint32_t mode = outcome.attributes().mode();
  const std::uint32_t cleared_bits = mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
  if (!request.clears_privilege_bits() || cleared_bits == 0) return {};
  return update_inode(state, find_written_inode(request), [&](pb::Inode& inode) {
    inode.mutable_attributes()->set_mode(mode & ~cleared_bits);
    outcome.mutable_attributes()->set_mode(mode & ~cleared_bits);
  });
}

}  // namespace shoal
