// A set's clocks may be wrong when it loses access times, so it records the loss without a time. The first
// purge that has compared the clocks of all sets then makes the set replace it with the current time.
#pragma once

#include <cstdint>

namespace shoal {

// The value of SetCounters.access_times_complete_since until then.
constexpr std::int64_t kUndatedAccessTimeLoss = INT64_MAX;

}  // namespace shoal
