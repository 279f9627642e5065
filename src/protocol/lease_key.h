// What one read lease covers. Holders and proxies only compare keys; server/leases/lease_targets.h defines
// them.
#pragma once

#include <string>

#include "protocol/placement.h"

namespace shoal {

struct LeaseKey {
  InodeId inode_id = 0;
  // Empty for a file's attributes and content, and for a directory's permissions. Otherwise one of
  // protocol/lease_names.h, or a name in the directory `inode_id`.
  std::string name;

  friend auto operator<=>(const LeaseKey&, const LeaseKey&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LeaseKey& key) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), key.inode_id, key.name);
  }
};

}  // namespace shoal
