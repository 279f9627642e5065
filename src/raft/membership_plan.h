// Chooses the single-server changes that take a group to its desired members.
#pragma once

#include <absl/container/btree_set.h>

#include "raft/membership.h"

namespace shoal::raft {

struct MemberHealth {
  absl::btree_set<MemberId> available_ids;  // Alive and rejoined, including the leader.
  absl::btree_set<MemberId> caught_up_ids;  // Available, and close to the end of the log.
};

enum class MembershipStep : std::uint8_t { kNone, kAppend, kTransferLeadership };

// For kAppend, changes `membership` by at most one voter. No step removes the leader or leaves the group
// without an available majority. A successor is promoted before the old voter is removed, even a dead one:
// with only two voters in between, one lost disk loses committed entries (journal/raft.md). The two form a
// swap, so that the loss of both leaves the others a quorum. Unless another undesired voter is unavailable, a
// successor replaces the voter at its own index: the owner has chosen its failure domain for that one.
MembershipStep plan_membership_step(wire::Membership& membership, MemberId leader_id,
                                    const MemberHealth& health);

}  // namespace shoal::raft
