// The part of Leader that changes the membership.
#include "raft/leader.h"
#include "raft/node.h"

namespace shoal::raft {

// The term's first entry is a membership entry, so this also requires a commit in the current term.
bool Leader::can_change_membership() const {
  return node_.is_running() && quorum_.is_leader_voter() && !is_transferring_ &&
         node_.memberships.get_latest().index() <= node_.applier.get_applied_index();
}

bool Leader::is_caught_up(const RemoteMember& member) const {
  return member.is_available() && member.replicator.get_match_index() >= previous_tick_commit_index_;
}

MemberHealth Leader::assess_members() const {
  MemberHealth health{.available_ids = {node_.get_id()}};
  for (const auto& [id, member] : quorum_.get_members()) {
    if (!member.is_available()) continue;
    health.available_ids.insert(id);
    if (is_caught_up(member)) health.caught_up_ids.insert(id);
  }
  return health;
}

void Leader::converge_membership() {
  if (!quorum_.is_leader_voter() && is_serving_) start_departure();
  if (!can_change_membership()) return;
  wire::Membership membership = node_.memberships.get_latest();
  const bool has_new_goal = node_.memberships.update_desired_members(membership);
  MemberHealth health = assess_members();
  // A learner is a copy of one member, whose error its vote would turn into a majority.
  for (const pb::RaftMember& learner : membership.learners()) {
    if (verified_ids_.contains(learner.id()) || health.caught_up_ids.erase(learner.id()) == 0) continue;
    TaskScope& verification = quorum_.find(learner.id())->verification;
    if (verification.empty()) verification.spawn(run_comparison(learner.id()));
  }
  const MembershipStep step = plan_membership_step(membership, node_.get_id(), health);
  if (has_new_goal || step == MembershipStep::kAppend) {
    append_membership(std::move(membership));
  } else if (step == MembershipStep::kTransferLeadership) {
    start_departure();
  }
}

// Only an election shows whether the other voters can form a quorum for one of them.
void Leader::start_departure() {
  if (node_.loop.now() >= min_departure_time_) is_departing_ = start_transfer();
}

Status Leader::propose_desired_members(const std::vector<pb::RaftMember>& members) {
  if (!can_change_membership()) return ErrorCode::kUnavailable;
  wire::Membership membership = node_.memberships.get_latest();
  membership.set_desired_version(membership.desired_version() + 1);
  membership.mutable_desired_members()->Assign(members.begin(), members.end());
  append_membership(std::move(membership));
  return {};
}

void Leader::handle_other_disk(MemberId member_id, const wire::Envelope& reply) {
  const MemberId new_id = reply.sender_id();
  if (!node_.options.replace_empty_disks || !reply.joins_by_address() || !can_change_membership() ||
      new_id == 0)
    return;
  // The disk has this group's id if an earlier leader added it with an entry that was not committed.
  if (reply.group_id() != 0 && reply.group_id() != node_.get_group_id()) return;
  wire::Membership membership = node_.memberships.get_latest();
  pb::RaftMember* desired = find_member(*membership.mutable_desired_members(), member_id);
  if (desired == nullptr || find_member(membership.desired_members(), new_id) != nullptr) return;
  desired->set_id(new_id);
  // A removed disk that knows no current member cannot learn of its removal from a pre-vote.
  if (is_removed(membership, new_id))
    return node_.messenger.send(*desired, Channel::kHeartbeat, node_.create_removal_notice());
  node_.loop.get_logger().warn("raft: {} has a new disk: old_id={:x} new_id={:x}", desired->name(), member_id,
                               new_id);
  append_membership(std::move(membership));
}

void Leader::append_membership(wire::Membership membership) {
  const LogIndex index = node_.engine.get_last_index() + 1;
  membership.set_index(index);
  membership.set_term(node_.get_term());
  for (const pb::RaftMember& member : list_members(node_.memberships.get_latest())) {
    if (!is_member(membership, member.id())) removed_members_.push_back(member);
  }
  node_.loop.get_logger().info(
      "raft: membership: index={} voter_count={} learner_count={} desired_version={}", index,
      membership.voters_size(), membership.learners_size(), membership.desired_version());
  const std::vector<pb::RaftMember> members = list_members(membership);
  pb::RaftMember own_member = *find_member(members, node_.get_id());
  const auto entry =
      std::make_shared<LogEntry>(LogEntry{.kind = static_cast<std::uint8_t>(EntryKind::kMembership),
                                          .command = Bytes(membership.SerializeAsString())});
  proposals_.append_unconditionally(entry);
  node_.memberships.record_append(*entry);
  own_member.set_address(node_.memberships.resolve_address(own_member));
  node_.set_known_leader(own_member);
  quorum_.update_members(index);
  heartbeats_.update_lease();
}

}  // namespace shoal::raft
