// Creates a group. Initial members start as restarted members, so the first election compares their (empty)
// logs.
#pragma once

#include "raft/messenger.h"

namespace shoal::raft {

Status bootstrap_group(Node& node, std::uint64_t group_id,
                       const std::vector<pb::RaftMember>& initial_members);

// Only the member with the least address bootstraps the group, so that two initial members cannot disagree on
// the list. It waits until every address answers, in one round, that its disk belongs to no group and
// was not removed from one (ReplicaOptions::is_former_member).
Task<> bootstrap_group_by_addresses(Node& node, std::vector<Address> addresses, Address own_address);

}  // namespace shoal::raft
