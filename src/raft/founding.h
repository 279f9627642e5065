// Creates a group. Founders start as restarted members, so the first election compares their (empty) logs.
#pragma once

#include "raft/messenger.h"

namespace shoal::raft {

Status found_group(Node& node, std::uint64_t group_id, const std::vector<pb::RaftMember>& founders);

// Only the member with the least address founds the group, so that two founders cannot disagree on the list.
// It waits until every address answers, in one round, that its disk belongs to no group.
Task<> found_group_by_addresses(Node& node, std::vector<Address> addresses, Address own_address);

}  // namespace shoal::raft
