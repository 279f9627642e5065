// Decides which mark covers the reply to a read. Proxies serve every read that has a target.
#pragma once

#include <optional>
#include <string>

#include "protocol/lease_key.h"
#include "server/service/leader_context.h"

namespace shoal {

// With the period of the reports to its home, this keeps the times of a busy wide directory within 1 s. It
// also bounds the recall of a share lease.
constexpr Duration kBusyDirectoryLifetime = 450ms;

struct LeaseTarget {
  std::string key;  // Of the mark.
  bool covers_permissions_only = false;
  bool is_directory = false;  // Otherwise a lease needs more uses.
  // No renewal extends the lease beyond this, at a proxy or its clients either.
  std::optional<Duration> max_lifetime;
};

// `has_deferred_times` is the result of DirectoryTimePoller::has_deferring_sets for the returned attributes.
std::optional<LeaseTarget> find_lease_target(const LeaderContext& context, const pb::SetRequest& request,
                                             const pb::SetResponse& response, bool has_deferred_times);

LeaseKey to_lease_key(const std::string& mark_key);

}  // namespace shoal
