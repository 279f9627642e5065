// Decides, from its members' own answers, whether a Raft group keeps a majority without some of them. No I/O.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "proto/config.pb.h"

namespace shoal {

struct ProbedMember {
  pb::RaftMember member;
  bool is_desired = false;
  bool is_voter = false;
  bool is_log_stalled =
      false;  // It has not acknowledged the entries that its leader had when the check began.
  Result<pb::NodeStatus> node = ErrorCode::kUnavailable;
};

// `members` has the desired members, the voters and the learners. A membership change can make any of them a
// voter before the stop, so all count against the failures that the smallest membership tolerates.
// Fails with kNotPermitted, and names each unavailable member with its reason.
Status check_group_tolerance(std::string_view group_name, const std::vector<ProbedMember>& members,
                             const std::set<std::string>& stopped_names);

}  // namespace shoal
