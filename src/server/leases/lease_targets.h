// Decides which mark covers the reply to a read. Proxies serve every read that has a target.
#pragma once

#include <optional>
#include <string>

#include "protocol/lease_key.h"
#include "server/service/leader_context.h"

namespace shoal {

struct LeaseTarget {
  std::string key;  // Of the mark.
  bool covers_permissions_only = false;
  bool is_directory = false;  // Otherwise a lease needs more uses.
};

std::optional<LeaseTarget> find_lease_target(const LeaderContext& context, const pb::SetRequest& request,
                                             const pb::SetResponse& response);

LeaseKey to_lease_key(const std::string& mark_key);

}  // namespace shoal
