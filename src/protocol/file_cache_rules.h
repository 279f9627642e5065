// The limits and periods of file watches and page leases, on which clients and servers must agree.
#pragma once

#include "base/common/units.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

// A watch is valid this long after its request was sent. The short term needs no log entry, so every new
// leader or owner waits it out before it acknowledges a change to an existing file.
constexpr Duration kShortWatchTerm = 250ms;
// After its watch has expired, a mount's kernel keeps a size until it is this old; see
// mount/watchdog/watchdog.h.
constexpr Duration kMinSizeLifetime = 700ms;
// How long a short watch of a previous leader can be relied on. It includes the watchdog's check period.
constexpr Duration kInheritedShortWatchTerm = kMinSizeLifetime + 100ms;
constexpr Duration kLongWatchTerm = 2400ms;
// An inode lists this many long watches. Beyond that, a new leader waits out the long term.
constexpr int kMaxListedWatcherCount = 8;

constexpr std::uint64_t kLeasedPageSize = 4 * kKiB;
// The holder of a page lease may be fenced once it has missed this many renewals.
constexpr int kMaxMissedPageRenewalCount = 12;
constexpr Duration kPageRenewalPeriod = 1s;
// Of one file. Further sessions wait.
constexpr int kMaxPageLeaseCount = 64;
// A lease with this many bounds can only be ended, and its holder starts a new one.
constexpr int kMaxPageBoundCount = 512;

inline bool is_fragmented(const pb::PageLease& lease) { return lease.bounds_size() >= kMaxPageBoundCount; }

}  // namespace shoal
