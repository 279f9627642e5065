// Whether a client asks for the update of an access time. The leader decides again.
#pragma once

#include <algorithm>

#include "protocol/access_time_rules.h"
#include "routing/router.h"

namespace shoal {

// The host's clock may be behind, and the servers' time is unknown until a leader has replied.
inline bool may_access_time_be_expired(const Router& router, std::int64_t access_time) {
  const auto host_time = static_cast<std::int64_t>(router.get_loop().get_wall_time_ns());
  return is_access_time_expired(access_time, std::max(host_time, router.estimate_server_time().count()));
}

}  // namespace shoal
