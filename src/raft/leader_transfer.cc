// The part of Leader that decides to hand over, and does so.
#include "raft/leader.h"
#include "raft/node.h"

namespace shoal::raft {

void Leader::check_load() {
  if (heartbeats_.is_idle() || !node_.load_meter.add_sample() || !handover_.empty()) return;
  std::vector<MemberLoad> followers;
  for (const auto& [id, member] : quorum_.get_members()) {
    if (member.is_voter && is_caught_up(member)) followers.push_back({id, member.contact.load});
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
  if (successor == nullptr || !successor->is_voter || !is_caught_up(*successor) || !is_serving_ ||
      is_transferring_ || !handover_.empty())
    return;
  node_.loop.get_logger().info("raft: handing over to {} to even out the hosts",
                               successor->replicator.get_member().name());
  handover_.spawn(hand_over_to(successor_id));
}

Task<> Leader::hand_over_to(MemberId successor_id) {
  co_await node_.prepare_handover();
  if (!start_transfer(successor_id)) abandon_transfer();
}

// A disk counts as hung only if a follower's is several times faster, so that a slow disk that the members
// share causes no handover.
void Leader::check_disk() {
  constexpr int kMinSlowdownFactor = 4;
  const LogIndex durable_index = node_.engine.get_durable_index();
  if (durable_index >= proposals_.get_released_index()) return;
  const RemoteMember* successor = select_successor();
  if (successor == nullptr || successor->replicator.get_match_index() <= durable_index) {
    disk_lag_ -= kMinSlowdownFactor * node_.options.heartbeat_interval;
    return;
  }
  disk_lag_ += node_.options.heartbeat_interval;
  if (disk_lag_ < node_.options.disk_timeout) return;
  if (!is_transferring_) {
    node_.loop.get_logger().warn("raft: the disk does not complete writes, handing over: durable_index={}",
                                 durable_index);
    start_transfer();
  }
  if (successor->replicator.get_match_index() == node_.engine.get_last_index()) {
    node_.resign(successor->replicator.get_member());
  }
}

const RemoteMember* Leader::select_successor() const {
  const RemoteMember* successor = nullptr;
  for (const auto& [id, member] : quorum_.get_members()) {
    if (!member.is_voter || !member.is_available()) continue;
    if (successor == nullptr || member.replicator.get_match_index() > successor->replicator.get_match_index())
      successor = &member;
  }
  return successor;
}

bool Leader::start_transfer(MemberId successor_id) {
  if (select_successor() == nullptr) return false;
  successor_id_ = successor_id;
  if (std::exchange(is_transferring_, true)) return true;
  proposals_.pause();
  // A fresh reply shows that the successor has not died since it acknowledged the last entry.
  transfer_round_ = heartbeats_.get_round() + 1;
  heartbeats_.request_round();
  transfer_timer_.start(node_.options.election_timeout, [this] { abandon_transfer(); });
  return true;
}

void Leader::abandon_transfer() {
  is_transferring_ = false;
  proposals_.resume();
  node_.state_machine.cancel_handover();
}

void Leader::continue_transfer() {
  const LogIndex last_index = node_.engine.get_last_index();
  if (!is_transferring_ || node_.applier.get_applied_index() != last_index) return;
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
