#include "raft/membership_plan.h"

namespace shoal::raft {
namespace {

using Members = google::protobuf::RepeatedPtrField<pb::RaftMember>;

constexpr int kMaxRemovedIdCount = 32;

bool is_desired(const wire::Membership& membership, MemberId id) {
  return find_member(membership.desired_members(), id) != nullptr;
}

// A member whose address belongs to another desired member has lost its disk, even if it answered recently.
bool is_available(const wire::Membership& membership, const MemberHealth& health,
                  const pb::RaftMember& member) {
  const auto is_successor = [&member](const pb::RaftMember& desired) {
    return desired.address() == member.address() && desired.id() != member.id();
  };
  return health.available_ids.contains(member.id()) &&
         std::ranges::none_of(membership.desired_members(), is_successor);
}

int count_available_voters(const wire::Membership& membership, const MemberHealth& health) {
  return static_cast<int>(std::ranges::count_if(
      membership.voters(), [&](const auto& voter) { return is_available(membership, health, voter); }));
}

// Only the last member changes its index.
void erase_member(Members& members, MemberId id) {
  members.SwapElements(find_member_index(members, id), members.size() - 1);
  members.RemoveLast();
}

void remove_member(wire::Membership& membership, Members& members, MemberId id) {
  erase_member(members, id);
  auto& removed_ids = *membership.mutable_removed_ids();
  if (removed_ids.size() >= kMaxRemovedIdCount) removed_ids.erase(removed_ids.begin());
  removed_ids.Add(id);
}

bool update_endpoints(wire::Membership& membership) {
  bool has_changed = false;
  for (const pb::RaftMember& desired : membership.desired_members()) {
    pb::RaftMember* member = find_member(*membership.mutable_voters(), desired.id());
    if (member == nullptr) member = find_member(*membership.mutable_learners(), desired.id());
    if (member == nullptr || (member->name() == desired.name() && member->address() == desired.address())) {
      continue;
    }
    *member = desired;
    has_changed = true;
  }
  return has_changed;
}

bool remove_learner(wire::Membership& membership) {
  for (const pb::RaftMember& learner : membership.learners()) {
    if (is_desired(membership, learner.id())) continue;
    remove_member(membership, *membership.mutable_learners(), learner.id());
    return true;
  }
  return false;
}

bool add_learner(wire::Membership& membership) {
  for (const pb::RaftMember& desired : membership.desired_members()) {
    if (is_member(membership, desired.id())) continue;
    *membership.add_learners() = desired;
    auto& removed_ids = *membership.mutable_removed_ids();
    removed_ids.erase(std::remove(removed_ids.begin(), removed_ids.end(), desired.id()), removed_ids.end());
    return true;
  }
  return false;
}

bool is_swapping(const wire::Membership& membership) { return membership.incoming_id() != 0; }

void end_swap(wire::Membership& membership) {
  membership.clear_incoming_id();
  membership.clear_outgoing_id();
}

// Prefers an unavailable voter, then `predecessor_id`, and takes the leader last. During a swap, only the
// removal of one of its two voters leaves majorities that intersect every quorum. Returns null if there is
// none.
const pb::RaftMember* select_undesired_voter(const wire::Membership& membership, MemberId leader_id,
                                             const MemberHealth& health, MemberId predecessor_id) {
  const pb::RaftMember* selected = nullptr;
  for (const pb::RaftMember& voter : membership.voters()) {
    if (is_desired(membership, voter.id())) continue;
    if (is_swapping(membership) && std::ranges::count(get_voter_swap(membership), voter.id()) == 0) continue;
    if (!is_available(membership, health, voter)) return &voter;
    if (selected != nullptr && selected->id() == predecessor_id) continue;
    if (selected == nullptr || selected->id() == leader_id || voter.id() == predecessor_id) selected = &voter;
  }
  return selected;
}

// Returns 0 if none can be removed now.
MemberId select_voter_to_remove(const wire::Membership& membership, MemberId leader_id,
                                const MemberHealth& health) {
  const pb::RaftMember* voter = select_undesired_voter(membership, leader_id, health, /*predecessor_id=*/0);
  const bool has_surplus = membership.voters_size() > membership.desired_members_size();
  if (voter == nullptr || !(has_surplus || is_swapping(membership))) return 0;
  const int remaining_count =
      count_available_voters(membership, health) - (is_available(membership, health, *voter) ? 1 : 0);
  return remaining_count >= get_majority(membership.voters_size() - 1) ? voter->id() : 0;
}

// The desired members have changed since the swap began, so that neither of its voters is to be removed.
bool cancel_swap(wire::Membership& membership, const MemberHealth& health) {
  if (count_available_voters(membership, health) < get_majority(membership.voters_size())) return false;
  const bool has_surplus = membership.voters_size() > membership.desired_members_size();
  if (has_surplus && !(is_desired(membership, membership.incoming_id()) &&
                       is_desired(membership, membership.outgoing_id()))) {
    return false;
  }
  end_swap(membership);
  return true;
}

bool promote_learner(wire::Membership& membership, MemberId leader_id, const MemberHealth& health) {
  if (count_available_voters(membership, health) + 1 < get_majority(membership.voters_size() + 1))
    return false;
  for (const pb::RaftMember& learner : membership.learners()) {
    if (!health.caught_up_ids.contains(learner.id())) continue;
    const int index = find_member_index(membership.desired_members(), learner.id());
    const MemberId predecessor_id = index < membership.voters_size() ? membership.voters(index).id() : 0;
    const pb::RaftMember* outgoing = select_undesired_voter(membership, leader_id, health, predecessor_id);
    // A growing group swaps too: its other learners may be down, and a lost voter must not enlarge the
    // majority.
    if (outgoing != nullptr && membership.voters_size() <= membership.desired_members_size() &&
        membership.voters_size() % 2 == 1) {
      membership.set_outgoing_id(outgoing->id());
      membership.set_incoming_id(learner.id());
    }
    *membership.add_voters() = learner;
    erase_member(*membership.mutable_learners(), learner.id());
    return true;
  }
  return false;
}

bool record_convergence(wire::Membership& membership) {
  if (membership.converged_version() == membership.desired_version() || !membership.learners().empty() ||
      membership.voters_size() != membership.desired_members_size()) {
    return false;
  }
  membership.set_converged_version(membership.desired_version());
  return true;
}

}  // namespace

MembershipStep plan_membership_step(wire::Membership& membership, MemberId leader_id,
                                    const MemberHealth& health) {
  align_voters(membership);
  if (update_endpoints(membership) || remove_learner(membership)) return MembershipStep::kAppend;
  // A new member would be a copy of one side, and decide the dispute for it.
  if (membership.is_disputed()) return MembershipStep::kNone;
  if (add_learner(membership)) return MembershipStep::kAppend;
  if (const MemberId id = select_voter_to_remove(membership, leader_id, health); id != 0) {
    if (id == leader_id) return MembershipStep::kTransferLeadership;
    remove_member(membership, *membership.mutable_voters(), id);
    end_swap(membership);
    return MembershipStep::kAppend;
  }
  const bool has_changed = is_swapping(membership) ? cancel_swap(membership, health)
                                                   : promote_learner(membership, leader_id, health) ||
                                                         record_convergence(membership);
  return has_changed ? MembershipStep::kAppend : MembershipStep::kNone;
}

}  // namespace shoal::raft
