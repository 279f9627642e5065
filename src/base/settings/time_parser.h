// Points in time as text, for command-line options.
#pragma once

#include <string>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal {

// Accepts "2027-01-09 10:41:30", "10:41:30" for its last occurrence, "15m ago" and "@1799491290". The seconds
// are optional, and "T" may replace the space. A date's time may end in a zone such as "Z" or "+0100", and is
// otherwise local. `now` and the result count from the Unix epoch.
Result<Duration> parse_time(const std::string& text, Duration now);

}  // namespace shoal
