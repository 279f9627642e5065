// Continues a group that has lost its majority for good, from one replica's log (journal/revival.md).
//
// No entry is forged. The survivor campaigns among the new members, who hold no later entry, and its first
// entry as leader records them. Nothing commits until one of them has the whole state, so every later commit
// has two copies. The survivor durably refuses its former peers, which might otherwise overwrite its log.
#pragma once

#include "raft/membership.h"

namespace shoal::raft {

class Node;

// Has no effect if `version` is in force, or if the replica is not ready; the caller repeats it.
Task<> revive_group(Node& node, std::uint64_t version, std::vector<pb::RaftMember> members,
                    std::vector<pb::RaftMember> revoked_members);

// True for a former peer whose messages this replica must refuse.
bool is_revoked(const Node& node, MemberId id);

}  // namespace shoal::raft
