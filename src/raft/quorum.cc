#include "raft/quorum.h"

#include "base/common/safety_rule.h"
#include "raft/node.h"

namespace shoal::raft {

void Quorum::update_members(LogIndex next_index) {
  const wire::Membership& membership = node_.memberships.get_latest();
  leader_id_ = node_.get_id();
  is_leader_voter_ = is_voter(membership, leader_id_);
  swap_ = get_voter_swap(membership);
  std::erase_if(members_, [&](const auto& member) { return !is_member(membership, member.first); });
  for (const pb::RaftMember& member : list_members(membership)) {
    if (member.id() == node_.get_id()) continue;
    RemoteMember& remote = members_.try_emplace(member.id(), node_, member, next_index).first->second;
    remote.replicator.set_member(member);
    remote.is_voter = is_voter(membership, member.id());
  }
}

void Quorum::confirm_voters(const Ballot& ballot, LogIndex rejoin_index) {
  if (ballot.satisfies(ElectionRule::kProvenMajority)) return;
  for (const auto& [id, vote] : ballot.granted_votes) {
    if (RemoteMember* member = find(id)) {
      member->contact = {
          .incarnation = vote.incarnation, .is_term_confirmed = true, .rejoin_index = rejoin_index};
    }
  }
}

bool Quorum::confirm_rejoining_members() {
  if (node_.metadata.is_saving()) return false;
  bool has_confirmed = false;
  for (auto& [id, member] : members_) {
    Contact& contact = member.contact;
    if (contact.acknowledged_round == 0 || contact.is_counted()) continue;
    // The member itself is not counted yet, so this majority excludes it.
    const auto confirmed_round = get_majority_value<std::uint64_t>(
        UINT64_MAX, 0, [](const RemoteMember& voter) { return voter.contact.saved_round; });
    if (confirmed_round > contact.restart_round || !is_enforced(SafetyRule::kConfirmTermBeforeRejoin)) {
      contact.is_term_confirmed = true;
      has_confirmed = true;
    }
  }
  return has_confirmed;
}

RemoteMember* Quorum::find(MemberId id) {
  const auto found = members_.find(id);
  return found == members_.end() ? nullptr : &found->second;
}

}  // namespace shoal::raft
