// Where a directory's modification and change times come from; see server/directories/share_leases.h.
#pragma once

#include "proto/namespace.pb.h"

namespace shoal {

enum class TimeSource : std::uint8_t {
  kInode,       // Its times have every change.
  kSoleWriter,  // They have every change except those of one session, which adds its own.
  kShares,      // Only the attached sets know their last changes.
};

inline TimeSource get_time_source(const pb::DirectoryState& directory, std::uint64_t incarnation_id) {
  if (directory.spread() != pb::SPREAD_WIDE) return TimeSource::kInode;
  const pb::ShareLease& lease = directory.share_lease();
  if (lease.incarnation_id() != incarnation_id) return TimeSource::kShares;
  if (lease.state() != pb::ShareLease::HELD) return TimeSource::kShares;
  return lease.writer_id() == 0 ? TimeSource::kInode : TimeSource::kSoleWriter;
}

}  // namespace shoal
