// Limits and periods on which clients and servers must agree.
#pragma once

#include <cstdint>

#include "base/common/units.h"

namespace shoal {

// A retry record is kept at least this long, so a request may be repeated for half of it.
constexpr Duration kRetryRetention = 20min;
// An open file outlives its unlink if its session is never out of contact for this long.
constexpr Duration kMaxHolderOutage = 20s;
constexpr Duration kHandleRenewalPeriod = 4s;
// After an outage, a session reconnects and repeats its pending renewal within this time.
constexpr Duration kMaxRenewalRetryDelay = 4s;
// An unlinked inode is kept this long after its last link, renewal or watch request. An outage can begin
// just before the next renewal is due.
constexpr Duration kOrphanGracePeriod = 34s;
static_assert(kOrphanGracePeriod >= (kHandleRenewalPeriod + kMaxHolderOutage + kMaxRenewalRetryDelay) *
                                        (100 + 2 * kMaxClockRateErrorPercent) / 100);
// A leader remembers this long that a session may have opened a file. Beyond the grace period, it covers the
// longest read lease that an owner grants to a client on a file.
constexpr Duration kUseRetention = kOrphanGracePeriod + 11s;
// A session answers a HandlePoll after this long, so that an open whose lookup preceded the poll has
// happened.
constexpr Duration kHandlePollDelay = 2s;
// A listing's pin expires this long after its last use. Open listings renew it.
constexpr Duration kListingPinTimeout = 10min;

// A write to later chunks that is not published may be fenced this long after its reservation.
constexpr Duration kOpenWriteTimeout = 10s;

// A set's clock follows the wall clock up to this value, the year 2116.
constexpr std::uint64_t kMaxWallTimeNs = std::uint64_t{1} << 62;

// File content of this size or more travels on its own connections, and is paced.
constexpr std::size_t kMinBulkContentSize = 64 * kKiB;

constexpr std::uint32_t kMaxListingPageSize = 16384;
// The directory entries of one message or log entry. They occupy an event loop for a few milliseconds.
constexpr std::uint32_t kEntryPageSize = 4096;
constexpr int kMaxBatchItemCount = 16384;
constexpr std::uint32_t kMaxLinkCount = 65000;
constexpr std::size_t kMaxExtendedAttributeBytes = 64 * kKiB;  // One value, or the list of names.

}  // namespace shoal
