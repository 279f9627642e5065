// The holder of an append's epoch may publish a prefix of its content, and keep the epoch for further
// content.
#pragma once

#include "base/common/units.h"
#include "proto/set_service.pb.h"

namespace shoal {

// Such a publication reserves the chunks of reserved_length bytes after its end, and of at least this many.
// It is part of the log format.
constexpr std::uint64_t kStreamReservationSize = 16 * kMiB;

// In command versions 1 and 2, other writes had these fields too.
inline bool continues_append(const pb::WriteInode& write) {
  return write.has_data_epoch() && !write.written_ranges().empty() && !write.finishes_append() &&
         !write.closes_write();
}

}  // namespace shoal
