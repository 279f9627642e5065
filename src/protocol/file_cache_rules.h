// The limits and periods of file watches and page leases, on which clients and servers must agree.
#pragma once

#include <sys/stat.h>

#include <algorithm>

#include "base/common/units.h"
#include "proto/set_service.pb.h"
#include "protocol/lease_terms.h"
#include "protocol/placement.h"

namespace shoal {

// Of one request or command. It keeps a command below the size of a bulk command, which later ones can
// overtake.
constexpr int kMaxLeaseReleaseCount = 1024;

inline bool creates_file(const pb::SetRequest& request) {
  return std::ranges::any_of(request.execute().steps(), [](const pb::Step& step) {
    return S_ISREG(step.create_entry().inode().mode()) || S_ISREG(step.create_inode().inode().mode());
  });
}

// A set with fewer usable bytes tells its writers to buffer nothing.
constexpr std::int64_t kMinSpaceForBuffering = 256 * kMiB;

// How long after the expiry of its watch a silent holder of a page permit may still have pages of a file. Its
// watchdog unmaps each page from each process. The terms include the time for a small file.
constexpr Duration get_page_removal_time(std::uint64_t file_size) {
  constexpr std::uint64_t kMaxSmallFileSize = 64 * kMiB;
  constexpr Duration kTimePerMiB = 4ms;
  constexpr Duration kMaxTime = 30s;
  const auto mib_count =
      static_cast<std::int64_t>((file_size - std::min(file_size, kMaxSmallFileSize)) / kMiB);
  return std::min(mib_count, kMaxTime / kTimePerMiB) * kTimePerMiB;
}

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
