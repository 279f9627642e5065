// The limit of a sole writer's share lease; see server/directories/share_leases.h.
#pragma once

#include <chrono>

#include "protocol/inode_version.h"

namespace shoal {

// A sole writer needs a new lease this often, and a recall takes this long while a set is down.
constexpr std::chrono::nanoseconds kSoleWriterPeriod = std::chrono::seconds(5);

// The sole writer reports no greater timestamp without a poll.
inline Timestamp get_max_writer_timestamp(const pb::ShareLease& lease) {
  return lease.changed_at() + kSoleWriterPeriod.count();
}

}  // namespace shoal
