// The part of Leader that decides to hand over, and does so.
#include "raft/leader.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

// The entries that a slow link has queued must reach the successor first.
constexpr Duration kSlowTransferTimeout = 2s;
// Proposals wait during a transfer, so failed ones must take a small part of the time.
constexpr Duration kSlowTransferRetryDelay = 5s;

bool can_succeed(const RemoteMember& member) {
  return member.is_voter && member.is_available() && !member.replicator.is_recovering() && !member.is_slow();
}

}  // namespace

bool Leader::is_preferred_successor(const RemoteMember& member) const {
  return can_succeed(member) && is_caught_up(member) && !member.contact.speed.has_recent_handover();
}

void Leader::check_load() {
  if (heartbeats_.is_idle() || !node_.load_meter.add_sample() || !handover_.empty()) return;
  std::vector<MemberLoad> followers;
  for (const auto& [id, member] : quorum_.get_members()) {
    if (is_preferred_successor(member)) followers.push_back({id, member.contact.load});
  }
  const wire::Load& own_load = node_.load_meter.get_measured_load();
  const MemberId successor_id = placement_.select_successor(own_load, followers);
  if (successor_id == 0 || !is_serving_ || is_transferring_) return;
  // A burst saturates any member. A handover would repeat the admitted writes and reorder the waiting ones.
  const AdmissionStatistics admission = node_.transport.get_admission_statistics();
  if (admission.waiting_bytes > admission.budget_bytes) return;
  const RemoteMember& successor = *quorum_.find(successor_id);
  node_.loop.get_logger().info(
      "raft: saturated, and {} is faster: busy_percent={} unit_work_ns={} successor_unit_work_ns={}",
      successor.replicator.get_member().name(), own_load.busy_percent(), own_load.unit_work_ns(),
      successor.contact.load.unit_work_ns());
  node_.load_meter.retain_measured_load();
  handover_.spawn(hand_over_to(successor_id));
}

void Leader::suggest_handover(MemberId successor_id) {
  const RemoteMember* successor = quorum_.find(successor_id);
  if (successor == nullptr || !is_preferred_successor(*successor) || !is_serving_ || is_transferring_ ||
      !handover_.empty())
    return;
  node_.loop.get_logger().info("raft: handing over to {} to even out the hosts",
                               successor->replicator.get_member().name());
  handover_.spawn(hand_over_to(successor_id));
}

Task<> Leader::hand_over_to(MemberId successor_id) {
  co_await node_.prepare_handover();
  if (!start_transfer(successor_id)) abandon_transfer();
}

void Leader::check_speed() {
  const pb::SlowCause cause = slow_members_.get_own_cause(node_.options.election_timeout);
  if (cause == pb::SLOW_CAUSE_NONE || is_transferring_ || !handover_.empty() ||
      node_.loop.now() < next_speed_check_time_)
    return;
  const auto get_rank = [cause](const RemoteMember& member) {
    return std::pair(cause == pb::SLOW_CAUSE_UNREACHABLE ? member.contact.speed.searching_client_count() : 0,
                     member.replicator.get_match_index());
  };
  const RemoteMember* successor = nullptr;
  for (const auto& [id, member] : quorum_.get_members()) {
    if (can_succeed(member) && (successor == nullptr || get_rank(member) > get_rank(*successor)))
      successor = &member;
  }
  if (successor == nullptr) return;
  const pb::RaftMember& member = successor->replicator.get_member();
  node_.loop.get_logger().warn("raft: this leader is slow, and {} is not: cause={}", member.name(),
                               pb::SlowCause_Name(cause));
  handover_cause_ = cause;
  // Clients that cannot reach the leader would answer no recall.
  if (is_serving_ && cause != pb::SLOW_CAUSE_UNREACHABLE) {
    handover_.spawn(hand_over_to(member.id()));
  } else {
    start_transfer(member.id());
  }
}

// If a majority receives no entries while heartbeats keep the quorum, this leader can neither commit nor hand
// over. That majority can elect one of its own, provided that its votes count.
void Leader::check_delivery() {
  const auto failing_voter_count = std::ranges::count_if(quorum_.get_members(), [](const auto& item) {
    const RemoteMember& member = item.second;
    return member.is_voter && (!member.contact.is_rejoining || member.contact.has_proof) &&
           member.replicator.is_delivery_failing();
  });
  const auto silent_voter_count = std::ranges::count_if(quorum_.get_members(), [](const auto& item) {
    return item.second.is_voter && item.second.is_silent();
  });
  if (failing_voter_count == 0 ||
      failing_voter_count + silent_voter_count < get_majority(node_.memberships.get_latest().voters_size()))
    return;
  node_.loop.get_logger().warn(
      "raft: a majority answers heartbeats but receives no entries, stepping down (check the MTU): term={}",
      node_.get_term());
  handover_cause_ = pb::SLOW_CAUSE_NETWORK;
  node_.election.suspend_campaigns();
  node_.resign(std::nullopt);
}

bool Leader::start_transfer(MemberId successor_id) {
  if (std::ranges::none_of(quorum_.get_members(), [](const auto& item) {
        return item.second.is_voter && item.second.is_available();
      }))
    return false;
  successor_id_ = successor_id;
  if (std::exchange(is_transferring_, true)) return true;
  proposals_.pause();
  // A fresh reply shows that the successor has not died since it acknowledged the last entry.
  transfer_round_ = heartbeats_.get_round() + 1;
  heartbeats_.request_round();
  transfer_timer_.start(
      handover_cause_ == pb::SLOW_CAUSE_NETWORK ? kSlowTransferTimeout : node_.options.election_timeout,
      [this] { abandon_transfer(); });
  return true;
}

void Leader::abandon_transfer() {
  is_transferring_ = false;
  if (std::exchange(handover_cause_, pb::SLOW_CAUSE_NONE) == pb::SLOW_CAUSE_NETWORK)
    next_speed_check_time_ = node_.loop.now() + kSlowTransferRetryDelay;
  proposals_.resume();
  node_.state_machine.cancel_handover();
}

void Leader::continue_transfer() {
  const LogIndex last_index = node_.engine.get_last_index();
  if (!is_transferring_) return;
  // A hung disk may never let the leader finish its proposals. Their clients repeat them.
  if (node_.applier.get_applied_index() != last_index && handover_cause_ != pb::SLOW_CAUSE_DISK) return;
  for (const auto& [id, member] : quorum_.get_members()) {
    if (successor_id_ != 0 && id != successor_id_) continue;
    if (member.is_voter && member.is_available() && member.contact.acknowledged_round >= transfer_round_ &&
        member.replicator.get_match_index() == last_index) {
      node_.resign(member.replicator.get_member());
      return;
    }
  }
}

}  // namespace shoal::raft
