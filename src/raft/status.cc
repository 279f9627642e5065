#include "raft/status.h"

#include "base/common/version.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

pb::ReplicaStatus::Role get_role(const Node& node) {
  if (!node.metadata.get().divergence().empty()) return pb::ReplicaStatus::DIVERGED;
  if (node.get_phase() == Node::Phase::kRemoved) return pb::ReplicaStatus::REMOVED;
  if (node.get_phase() == Node::Phase::kRevoked) return pb::ReplicaStatus::REVOKED;
  if (node.get_group_id() == 0) return pb::ReplicaStatus::UNASSIGNED;
  if (node.leader) return pb::ReplicaStatus::LEADER;
  if (!is_voter(node.memberships.get_latest(), node.get_id())) return pb::ReplicaStatus::LEARNER;
  return node.election.is_campaigning() ? pb::ReplicaStatus::CANDIDATE : pb::ReplicaStatus::FOLLOWER;
}

void add_leader_view(const Node& node, pb::MemberStatus& status) {
  if (status.member().id() == node.get_id()) {
    status.set_match_index(node.engine.get_durable_index());
    status.set_is_alive(true);
    status.set_slow_cause(node.leader->get_slow_members().get_own_cause(kSlowStatusDuration));
    status.set_is_out_of_space(node.engine.get_space().is_out_of_space);
    return;
  }
  const RemoteMember& member = node.leader->get_quorum().get_members().at(status.member().id());
  status.set_match_index(member.replicator.get_match_index());
  status.set_is_alive(member.is_alive());
  if (member.is_available()) status.set_slow_cause(member.slow_cause);
  status.set_is_rejoining(member.is_alive() && member.contact.is_rejoining);
  status.set_is_rebuilding(member.is_alive() && member.replicator.get_rebuild_index().has_value());
  status.set_is_out_of_space(member.contact.is_out_of_space);
}

}  // namespace

pb::ReplicaStatus collect_status(const Node& node) {
  pb::ReplicaStatus status;
  status.set_member_id(node.get_id());
  status.set_group_id(node.get_group_id());
  status.set_role(get_role(node));
  status.set_term(node.get_term());
  if (node.get_known_leader().id() != 0) *status.mutable_leader() = node.get_known_leader();
  const wire::Membership& membership = node.memberships.get_latest();
  for (const pb::RaftMember& member : list_members(membership)) {
    pb::MemberStatus& member_status = *status.add_members();
    *member_status.mutable_member() = member;
    member_status.set_is_voter(is_voter(membership, member.id()));
    if (node.leader) add_leader_view(node, member_status);
  }
  status.set_converged_version(node.memberships.get_applied().converged_version());
  status.set_desired_version(membership.desired_version());
  if (membership.converged_version() != membership.desired_version())
    *status.mutable_desired_members() = membership.desired_members();
  status.set_revival_version(membership.revival_version());
  status.set_incoming_id(membership.incoming_id());
  status.set_outgoing_id(membership.outgoing_id());
  status.set_last_index(node.engine.get_last_index());
  status.set_last_term(get_last_position(node.engine).term);
  status.set_commit_index(node.applier.get_commit_index());
  status.set_applied_index(node.applier.get_applied_index());
  status.set_is_rejoining(node.get_group_id() != 0 && node.rejoin.is_rejoining());
  status.set_is_rolled_back(node.metadata.get().is_rolled_back());
  // An initial member that no leader has reached is a voter, although its disk belongs to no group yet.
  const bool needs_proof = node.get_group_id() != 0 || node.election.has_received_vote_request();
  status.set_is_unproven(needs_proof && node.rejoin.get_state() == wire::UNPROVEN);
  status.set_may_lack_committed_entries(!node.leader && node.election.is_blocked_by_loss());
  status.set_torn_last_index(node.metadata.get().torn_log_end().index());
  status.set_lacks_marked_entries(node.get_known_leader().id() == 0 && node.rejoin.lacks_committed_entries());
  if (node.leader) *status.mutable_uncertain_elections() = membership.uncertain_elections();
  for (const std::string& path : node.engine.get_dropped_entry_files()) status.add_dropped_entry_files(path);
  status.set_divergence(node.metadata.get().divergence());
  status.set_is_disputed(membership.is_disputed());
  status.set_has_checksum_mismatch(node.leader && node.leader->has_checksum_mismatch());
  status.set_checksum_mismatch_count(node.comparison.get_checksum_mismatch_count());
  status.set_is_rebuilding(node.rebuild.is_running());
  status.set_rebuilt_bytes(node.rebuild.get_received_bytes());
  status.set_rebuild_failure(node.rebuild.get_repeated_failure());
  status.set_election_count(node.election.get_election_count());
  status.set_sync_count(node.engine.get_statistics().sync_count);
  status.set_disk_total_bytes(node.engine.get_space().total_bytes);
  status.set_disk_available_bytes(node.engine.get_space().available_bytes);
  pb::ReplicaDiagnostics& diagnostics = *status.mutable_diagnostics();
  diagnostics.set_release_version(std::string(get_release_version()));
  *diagnostics.mutable_sync_latency() = node.engine.get_sync_latency();
  *diagnostics.mutable_scrub() = node.engine.get_scrub_status();
  return status;
}

}  // namespace shoal::raft
