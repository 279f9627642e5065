#include "state/namespace/logical_clock.h"

#include <algorithm>

#include "protocol/protocol_limits.h"

namespace shoal {
namespace {

constexpr Timestamp kMaxLeadNs = kMaxClockLead.count();
constexpr Timestamp kOffsetUnitNs = Duration(4s).count();
// Rounding an offset up skips the clock ahead. Without this limit, two sets that disagree on the wall time
// would raise each other's clocks with every request, until they overflow.
constexpr Timestamp kMinAlignmentIntervalNs = Duration(30s).count();

Timestamp compute_offset(pb::SetCounters& counters, Timestamp clock, Timestamp wall_time) {
  const Timestamp offset = counters.clock_offset();
  const bool is_ahead = clock > wall_time + offset + kMaxLeadNs;
  if (!is_ahead && offset % kOffsetUnitNs == 0) return offset;
  const Timestamp lead = clock - wall_time;
  const Timestamp aligned_offset = (lead + kOffsetUnitNs - 1 - kMaxLeadNs) / kOffsetUnitNs * kOffsetUnitNs;
  if (aligned_offset <= lead) return aligned_offset;
  const Timestamp alignment_time = counters.alignment_time();
  const Timestamp interval = std::max(wall_time, alignment_time) - std::min(wall_time, alignment_time);
  // Beyond kMaxWallTimeNs, a skip could pass the greatest clock that a request may carry.
  if (interval < kMinAlignmentIntervalNs || clock >= kMaxWallTimeNs) return is_ahead ? lead : offset;
  counters.set_alignment_time(wall_time);
  return aligned_offset;
}

}  // namespace

void advance_clock(pb::SetCounters& counters, const pb::SetCommand& command) {
  const Timestamp wall_time = std::min(std::max(command.agreed_time(), command.wall_time()), kMaxWallTimeNs);
  counters.set_clock(
      std::max({counters.clock() + 1, command.request().clock() + 1, wall_time + counters.clock_offset()}));
  if (command.agreed_time() == 0) return;
  const Timestamp offset = compute_offset(counters, counters.clock(), wall_time);
  if (offset == counters.clock_offset()) return;
  counters.set_clock(std::max(counters.clock(), wall_time + offset));
  counters.set_clock_offset(offset);
  counters.set_offset_changed_at(counters.clock());
}

std::int64_t to_file_time(const pb::SetCounters& counters, Timestamp timestamp) {
  return static_cast<std::int64_t>(std::max(timestamp, counters.offset_changed_at()) -
                                   counters.clock_offset());
}

}  // namespace shoal
