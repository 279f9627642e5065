// Decides when a saturated leader should hand over to a faster member (journal/failover.md).
#pragma once

#include <map>
#include <span>

#include "raft/membership.h"

namespace shoal::raft {

struct MemberLoad {
  MemberId id = 0;
  wire::Load load;  // All zero if it is unknown.
};

bool is_saturated(const wire::Load& load);

class LeaderPlacement {
 public:
  // Call once per measurement window, with the followers that could lead. Returns one that has been
  // clearly faster than the saturated leader for long enough, or 0. A greater gain needs fewer windows.
  MemberId select_successor(const wire::Load& own_load, std::span<const MemberLoad> followers);

 private:
  // By follower: the sum of its gains in percent over the latest consecutive windows with a gain.
  std::map<MemberId, std::int64_t> gain_sums_;
};

}  // namespace shoal::raft
