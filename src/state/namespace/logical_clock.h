// A set's logical clock, and the file times that are derived from it.
//
// The clock exceeds every timestamp that the set has seen, so it can never go back, not even after a wrong
// wall clock has raised it. A file time is therefore a timestamp less an offset. The offset is 0 until the
// clock is over kMaxClockLead ahead of the agreed wall time, and then grows until it no longer is. Sets round
// their offsets to the same value. An output's file time then follows those of the inputs that its client has
// seen, although the wall clocks of their sets differ slightly.
#pragma once

#include "base/common/units.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

// A new file time is never behind the agreed wall time, and at most this much ahead.
constexpr Duration kMaxClockLead = 500ms;

// Gives `command` a timestamp that is greater than every earlier one and than its request's clock.
void advance_clock(pb::SetCounters& counters, const pb::SetCommand& command);

// `timestamp` is at most the set's clock. One from before the last change of the offset counts as that
// moment.
std::int64_t to_file_time(const pb::SetCounters& counters, Timestamp timestamp);

}  // namespace shoal
