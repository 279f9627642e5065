// The limits and periods of client descriptions, on which clients and servers must agree.
#pragma once

#include "common/units.h"

namespace shoal {

constexpr std::size_t kMaxClientDescriptionSize = kKiB;
// A mount pings one set this often, so that it is listed while it is idle.
constexpr Duration kPresencePingPeriod = 30s;
// A client repeats its description to a leader with the first request after this period.
constexpr Duration kClientDescriptionPeriod = 100s;
// A leader forgets a client that has sent it nothing for this long.
constexpr Duration kClientIdleTimeout = 2min;
static_assert(kPresencePingPeriod < kClientIdleTimeout && kClientDescriptionPeriod < kClientIdleTimeout);

}  // namespace shoal
