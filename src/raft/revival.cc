#include "raft/revival.h"

#include "raft/node.h"

namespace shoal::raft {
namespace {

// A revival skips the terms that so many confirmations in the lost history may have skipped.
constexpr Term kMaxLostConfirmationCount = 64;

bool can_revive(const Node& node, std::uint64_t version, const std::vector<pb::RaftMember>& members) {
  const bool follows_new_member =
      !node.leader && find_member(members, node.get_known_leader().id()) != nullptr;
  // A rebuild would replace the log with that of a former peer.
  return node.is_running() && node.memberships.get_latest().revival_version() < version &&
         !follows_new_member && !node.rebuild.is_running() && validate_members(members) &&
         find_member(members, node.get_id()) != nullptr;
}

void revoke_members(wire::Metadata& metadata, const std::vector<pb::RaftMember>& former_members,
                    const std::vector<pb::RaftMember>& members) {
  for (const pb::RaftMember& member : former_members) {
    if (find_member(members, member.id()) == nullptr &&
        std::ranges::count(metadata.revoked_ids(), member.id()) == 0)
      metadata.add_revoked_ids(member.id());
  }
}

}  // namespace

Task<> revive_group(Node& node, std::uint64_t version, std::vector<pb::RaftMember> members,
                    std::vector<pb::RaftMember> revoked_members) {
  co_await node.wait_until_started();
  if (!can_revive(node, version, members)) co_return;
  node.loop.get_logger().warn("raft: reviving the group from this replica alone: group_id={} last_index={}",
                              node.get_group_id(), node.engine.get_last_index());
  node.step_down();
  // The marks and positions of the lost history then belong to earlier terms than the revived log's end.
  node.observe_term(std::max(node.get_term(), node.rejoin.get_marked_term()) +
                    kMaxLostConfirmationCount * compute_skipped_term_count(node.loop));
  wire::Metadata& metadata = node.metadata.edit();
  revoke_members(metadata, revoked_members, members);
  revoke_members(metadata, list_members(node.memberships.get_latest()), members);
  metadata.set_revival_version(version);
  metadata.clear_discarded_term();
  metadata.clear_discarded_index();
  node.metadata.save();

  wire::Membership membership;
  membership.set_index(node.memberships.get_latest().index());
  membership.set_term(node.memberships.get_latest().term());
  membership.mutable_voters()->Assign(members.begin(), members.end());
  *membership.mutable_desired_members() = membership.voters();
  membership.set_desired_version(version);
  membership.set_revival_version(version);
  *membership.mutable_uncertain_elections() = node.memberships.get_latest().uncertain_elections();
  node.memberships.set_forced(std::move(membership));
  node.election.campaign_soon();
  node.notify_status_change();
}

// A member whose disk was still empty keeps its id, and may be added again later.
bool is_revoked(const Node& node, MemberId id) {
  const wire::Membership& latest = node.memberships.get_latest();
  return std::ranges::count(node.metadata.get().revoked_ids(), id) != 0 &&
         (latest.revival_version() < node.metadata.get().revival_version() || !is_member(latest, id));
}

}  // namespace shoal::raft
