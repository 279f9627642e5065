// The durations of leases. All are measured on the holder's clock, from when it sent its request.
#pragma once

#include "base/common/units.h"

namespace shoal {

// Safety rests on these. A client and a server with different values can give outdated answers, so a change
// needs a new wire version.

constexpr Duration kLongWatchTerm = 2400ms;  // Of a logged watch, for pages and the size.
constexpr Duration kShortWatchTerm = 250ms;  // Of an unlogged watch, for pages.
// Of an unlogged watch, for the size; see mount/watchdog/watchdog.h.
constexpr Duration kMinSizeLifetime = 700ms;
// How long an unlogged watch of a failed leader can be relied on. It includes the watchdog's check period.
constexpr Duration kInheritedShortWatchTerm = kMinSizeLifetime + 100ms;

static_assert(kShortWatchTerm <= kMinSizeLifetime && kInheritedShortWatchTerm <= kLongWatchTerm);

// Tuning. Other values cost requests, delays or reported errors.

constexpr Duration kLeaseRenewalPeriod = 1s;
// A write lease that another client needs is revoked once its holder has been silent for this long.
constexpr Duration kWriteLeaseTimeout = 12s;

// A renewal can take as long as a failover before pages expire.
static_assert(kLeaseRenewalPeriod + 700ms <= kLongWatchTerm - (kMinSizeLifetime - kShortWatchTerm));
// A holder stops buffering long before its lease is revoked.
static_assert(kWriteLeaseTimeout >= 2 * kLongWatchTerm);

}  // namespace shoal
