// Relates inode ids to the revivals of a volume.
#pragma once

#include "protocol/placement.h"

namespace shoal {

// A set that learns of revival N raises its id counter to N times this. If the counter is already there,
// the set takes the least N for which it is not, and the configuration store adopts that number.
constexpr std::uint64_t kIdCountPerRevival = std::uint64_t{1} << 35;
constexpr std::uint64_t kMaxRevivalCount = 8191;  // Ids have 48 bits.

// True if the inode was created before its set learned of revival number `revival_count`. False for 0.
constexpr bool predates_revival(InodeId inode_id, std::uint64_t revival_count) {
  return (inode_id - get_first_hash(get_slot(inode_id))) / kIdCountPerRevival < revival_count;
}

}  // namespace shoal
