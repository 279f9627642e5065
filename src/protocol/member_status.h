// Helpers for a member's status.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <string>

#include "proto/raft.pb.h"

namespace shoal {

inline std::string get_slow_cause_name(pb::SlowCause cause) {
  return absl::AsciiStrToLower(absl::StripPrefix(pb::SlowCause_Name(cause), "SLOW_CAUSE_"));
}

// Adds the part that only the member itself knows.
inline void add_own_report(const pb::ReplicaStatus& replica, pb::MemberStatus& member) {
  member.set_is_unproven(replica.is_unproven());
  member.set_is_rolled_back(replica.is_rolled_back());
  member.set_divergence(replica.divergence());
}

}  // namespace shoal
