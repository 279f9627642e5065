// The limits and periods of client descriptions, on which clients and servers must agree.
#pragma once

#include "base/common/units.h"

namespace shoal {

constexpr std::size_t kMaxClientDescriptionSize = kKiB;
// A client repeats its description to a leader with the first request after this period.
constexpr Duration kClientDescriptionPeriod = 100s;
// A leader forgets a client that has sent it nothing for this long, unless it is a mount that is connected.
constexpr Duration kClientIdleTimeout = 2min;
static_assert(kClientDescriptionPeriod < kClientIdleTimeout);

}  // namespace shoal
