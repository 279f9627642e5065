// The durations of leases. All are measured on the holder's clock, from when it sent its request.
#pragma once

#include "base/common/units.h"
#include "protocol/lease_key.h"

namespace shoal {

// Safety rests on these. A client and a server with different values can give outdated answers, so a change
// needs a new wire version.

constexpr Duration kLongWatchTerm = 2400ms;  // Of a logged watch, for pages and the size.
constexpr Duration kShortWatchTerm = 250ms;  // Of an unlogged watch, for pages.
// Of an unlogged watch, for the size; see mount/watchdog/watchdog.h.
constexpr Duration kMinSizeLifetime = 700ms;
// How long an unlogged watch of a failed leader can be relied on. It includes the watchdog's check period.
constexpr Duration kInheritedShortWatchTerm = kMinSizeLifetime + 100ms;
// Of a read lease from the key's owner, and of one from a proxy on a key with a name. Both terms of read
// leases count from the last renewal of the holder's session.
constexpr Duration kReadLeaseTerm = 580ms;
// Of any other lease that a proxy grants.
constexpr Duration kProxyClientTerm = 1250ms;

// Of a proxy's coverage at an owner. A large volume logs a longer one.
constexpr Duration kMinCoverageTerm = 4s;

// Keys with a name are entries, and the times and listings of directories.
inline Duration get_read_lease_term(const LeaseKey& key, bool is_proxied) {
  return is_proxied && key.name.empty() ? kProxyClientTerm : kReadLeaseTerm;
}

// An eviction waits for kLongWatchTerm, and a proxy's coverage must outlast kProxyClientTerm.
static_assert(kReadLeaseTerm <= kProxyClientTerm && kProxyClientTerm <= kLongWatchTerm);
// A proxy's lease can replace a watch.
static_assert(kMinSizeLifetime <= kProxyClientTerm);
static_assert(kShortWatchTerm <= kMinSizeLifetime && kInheritedShortWatchTerm <= kLongWatchTerm);

// Tuning. Other values cost requests, delays or reported errors.

constexpr Duration kLeaseRenewalPeriod = 1s;
// A proxy renews its coverage at least this long before the expiry. That leaves time for a failover of the
// owner before the remaining time is too short for a client's term.
constexpr Duration kProxyRenewalMargin = 3s;
// A proxy holds a heartbeat for up to the first, and then waits for the grantors for up to the second.
constexpr Duration kMaxRelayDelay = 100ms;
constexpr Duration kRelayTimeout = 100ms;
// A write lease that another client needs is revoked once its holder has been silent for this long.
constexpr Duration kWriteLeaseTimeout = 12s;

// A renewal can take as long as a failover before pages expire.
static_assert(kLeaseRenewalPeriod + 700ms <= kLongWatchTerm - (kMinSizeLifetime - kShortWatchTerm));
// A dead client delays the change of a name by at most 0.7 s.
static_assert(kReadLeaseTerm * (100 + 2 * kMaxClockRateErrorPercent) / 100 <= 700ms);
// A holder stops buffering long before its lease is revoked.
static_assert(kWriteLeaseTimeout >= 2 * kLongWatchTerm);

}  // namespace shoal
