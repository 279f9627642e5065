// Limits and periods on which clients and servers must agree.
#pragma once

#include <cstdint>

#include "common/units.h"

namespace shoal {

// A retry record is kept at least this long, so a request may be repeated for half of it.
constexpr Duration kRetryRetention = 20min;
// An unlinked inode is kept this long after its last link or renewal. Open handles renew it.
constexpr Duration kOrphanGracePeriod = 20s;
constexpr Duration kHandleRenewalPeriod = kOrphanGracePeriod / 5;
// A leader remembers this long that a session may have opened a file. Beyond the grace period, it covers the
// delay of the first renewal and the longest read lease on a file.
constexpr Duration kUseRetention = kOrphanGracePeriod + kHandleRenewalPeriod + 11s;
// A session answers a HandlePoll after this long, so that an open whose lookup preceded the poll has
// happened.
constexpr Duration kHandlePollDelay = 2s;
// A listing's pin expires this long after its last use. Open listings renew it.
constexpr Duration kListingPinTimeout = 10min;

// The holder of a write lease may be fenced this long after its last renewal.
constexpr Duration kWriteLeaseTerm = 10s;

// A set's clock follows the wall clock up to this value, the year 2116.
constexpr std::uint64_t kMaxWallTimeNs = std::uint64_t{1} << 62;

// File content of this size or more travels on its own connections, and is paced.
constexpr std::size_t kMinBulkContentSize = 64 * kKiB;

constexpr std::uint32_t kMaxListingPageSize = 16384;
// The directory entries of one message or log entry. They occupy an event loop for a few milliseconds.
constexpr std::uint32_t kEntryPageSize = 4096;
constexpr int kMaxBatchItemCount = 16384;
constexpr std::uint32_t kMaxLinkCount = 65000;
constexpr std::size_t kMaxExtendedAttributeBytes = 64 * kKiB;  // All names and values of one inode.

}  // namespace shoal
