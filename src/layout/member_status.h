// The part of a member's status that only the member itself knows.
#pragma once

#include "proto/raft.pb.h"

namespace shoal {

inline void add_own_report(const pb::ReplicaStatus& replica, pb::MemberStatus& member) {
  member.set_is_unproven(replica.is_unproven());
  member.set_is_rolled_back(replica.is_rolled_back());
  member.set_divergence(replica.divergence());
}

}  // namespace shoal
