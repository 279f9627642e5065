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

constexpr Timestamp kMaxRetryDelayNs = Duration(6h).count();
constexpr Timestamp kRetryDelayFactor = 4;

Timestamp get_distance(Timestamp left, Timestamp right) {
  return std::max(left, right) - std::min(left, right);
}

Timestamp get_offset_change_time(const pb::SetCounters& counters) {
  return counters.offset_changed_at() - std::min(counters.offset_changed_at(), counters.clock_offset());
}

// The time for which an offset that is not rounded stays. Since command version 4, alignment_time is its end.
Timestamp get_retry_delay(const pb::SetCounters& counters) {
  const Timestamp change_time = get_offset_change_time(counters);
  return std::clamp(std::max(counters.alignment_time(), change_time) - change_time, kMinAlignmentIntervalNs,
                    kMaxRetryDelayNs);
}

// Sets whose wall times disagree never reach the same offset, and each retry changes the offsets of all.
// Every set therefore backs off if its offset changes when a retry is due. A much later change has a new
// cause.
Timestamp compute_next_retry_delay(const pb::SetCounters& counters, Timestamp wall_time) {
  const Timestamp offset_age = get_distance(wall_time, get_offset_change_time(counters));
  const Timestamp delay = get_retry_delay(counters);
  if (offset_age > 2 * delay) return kMinAlignmentIntervalNs;
  return offset_age < delay / 2 ? delay : std::min(kRetryDelayFactor * delay, kMaxRetryDelayNs);
}

bool may_skip_ahead(const pb::SetCounters& counters, Timestamp wall_time, bool is_ahead,
                    std::uint32_t command_version) {
  if (command_version < 4)
    return get_distance(wall_time, counters.alignment_time()) >= kMinAlignmentIntervalNs;
  return get_distance(wall_time, get_offset_change_time(counters)) >=
         (is_ahead ? kMinAlignmentIntervalNs : get_retry_delay(counters));
}

Timestamp compute_offset(pb::SetCounters& counters, Timestamp wall_time, std::uint32_t command_version) {
  const Timestamp clock = counters.clock();
  const Timestamp offset = counters.clock_offset();
  const bool is_ahead = clock > wall_time + offset + kMaxLeadNs;
  if (!is_ahead && offset % kOffsetUnitNs == 0) return offset;
  const Timestamp lead = clock - wall_time;
  const Timestamp aligned_offset = (lead + kOffsetUnitNs - 1 - kMaxLeadNs) / kOffsetUnitNs * kOffsetUnitNs;
  if (aligned_offset <= lead) return aligned_offset;
  // Beyond kMaxWallTimeNs, a skip could pass the greatest clock that a request may carry.
  if (!may_skip_ahead(counters, wall_time, is_ahead, command_version) || clock >= kMaxWallTimeNs)
    return is_ahead ? lead : offset;
  if (command_version < 4) counters.set_alignment_time(wall_time);
  return aligned_offset;
}

}  // namespace

void advance_clock(pb::SetCounters& counters, const pb::SetCommand& command) {
  const Timestamp wall_time = std::min(std::max(command.agreed_time(), command.wall_time()), kMaxWallTimeNs);
  counters.set_clock(
      std::max({counters.clock() + 1, command.request().clock() + 1, wall_time + counters.clock_offset()}));
  if (command.agreed_time() == 0) return;
  const Timestamp offset = compute_offset(counters, wall_time, command.version());
  if (offset == counters.clock_offset()) return;
  counters.set_clock(std::max(counters.clock(), wall_time + offset));
  if (command.version() >= 4)
    counters.set_alignment_time(counters.clock() - offset + compute_next_retry_delay(counters, wall_time));
  counters.set_clock_offset(offset);
  counters.set_offset_changed_at(counters.clock());
}

std::int64_t to_file_time(const pb::SetCounters& counters, Timestamp timestamp) {
  return static_cast<std::int64_t>(std::max(timestamp, counters.offset_changed_at()) -
                                   counters.clock_offset());
}

}  // namespace shoal
