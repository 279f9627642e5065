#include "raft/heartbeats.h"

#include "raft/node.h"

namespace shoal::raft {

Heartbeats::Heartbeats(Node& node, Quorum& quorum)
    : node_(node), quorum_(quorum), round_call_(node.loop, [this] { send_round(); }) {}

bool Heartbeats::handle_tick() {
  if (unconfirmed_tick_count_++ * node_.options.heartbeat_interval >= node_.options.quorum_timeout)
    return false;
  send_round();
  return true;
}

void Heartbeats::send_round() {
  wire::Heartbeat common;
  *common.mutable_leader() = node_.get_known_leader();
  common.set_round(++round_);
  common.set_send_time_ns(node_.loop.now().time_since_epoch().count());
  common.set_commit_index(node_.applier.get_commit_index());
  common.set_retention_index(compute_retention_index());
  node_.rejoin.export_marks(*common.mutable_marks());
  node_.engine.set_retention_index(common.retention_index());

  for (const auto& [id, member] : quorum_.get_members()) {
    Packet packet;
    wire::Heartbeat& heartbeat = *packet.envelope.mutable_heartbeat() = common;
    if (member.contact.is_rejoining && member.contact.is_term_confirmed) {
      heartbeat.set_rejoin_incarnation(member.contact.incarnation);
      heartbeat.set_rejoin_index(member.contact.rejoin_index);
    }
    add_rebuild_order(member, heartbeat);
    node_.messenger.start_call(member.replicator.get_member(), Channel::kHeartbeat, std::move(packet));
  }
  update_lease();
}

// Followers come first among the sources, which spares the leader's disk and network.
void Heartbeats::add_rebuild_order(const RemoteMember& member, wire::Heartbeat& heartbeat) const {
  const std::optional<LogIndex> min_index = member.replicator.get_rebuild_index();
  if (!min_index) return;
  wire::RebuildOrder& order = *heartbeat.mutable_rebuild_order();
  order.set_min_index(*min_index);
  for (const auto& [id, source] : quorum_.get_members()) {
    if (&source != &member && source.is_available() && source.contact.applied_index >= *min_index) {
      *order.add_sources() = source.replicator.get_member();
    }
  }
  *order.add_sources() = node_.get_known_leader();
}

LogIndex Heartbeats::compute_retention_index() const {
  LogIndex index = node_.applier.get_commit_index();
  for (const auto& [id, member] : quorum_.get_members()) {
    index =
        std::min(index, member.replicator.get_rebuild_index().value_or(member.replicator.get_match_index()));
  }
  return index + 1;
}

void Heartbeats::handle_reply(RemoteMember& member, const wire::HeartbeatReply& reply) {
  Contact& contact = member.contact;
  if (reply.round() <= contact.acknowledged_round || reply.round() > round_) return;
  contact.acknowledged_round = reply.round();
  contact.acknowledged_send_time = std::min(MonotonicTime(Duration(reply.send_time_ns())), node_.loop.now());
  contact.applied_index = reply.applied_index();
  contact.is_rebuilding = reply.is_rebuilding();
  contact.is_out_of_space = reply.is_out_of_space();
  node_.rejoin.add_mark(reply.mark());

  const std::optional<LogIndex> rebuild_index = member.replicator.get_rebuild_index();
  if (rebuild_index && !contact.is_rebuilding && contact.applied_index >= *rebuild_index) {
    member.replicator.restart();
  }
  if (quorum_.confirm_rejoining_members()) request_round();
  update_lease();
}

void Heartbeats::update_lease() {
  lease_start_ =
      quorum_.get_majority_value(MonotonicTime::max(), MonotonicTime::min(),
                                 [](const auto& member) { return member.contact.acknowledged_send_time; });
  const auto round = quorum_.get_majority_value<std::uint64_t>(
      round_, 0, [](const auto& member) { return member.contact.acknowledged_round; });
  if (round <= confirmed_round_) return;
  confirmed_round_ = round;
  unconfirmed_tick_count_ = 0;
  for (; !waiters_.empty() && waiters_.front().round <= round; waiters_.pop_front()) {
    waiters_.front().promise.set_value({});
  }
  if (!waiters_.empty() && waiters_.back().round > round_) request_round();
}

bool Heartbeats::has_lease() const {
  // The followers' promises last election_timeout on their clocks, from a moment after lease_start_.
  const Duration lease_duration =
      node_.options.election_timeout * 100 / (100 + 2 * kMaxClockRateErrorPercent);
  return node_.loop.now() - lease_duration < lease_start_;
}

Future<Status> Heartbeats::confirm_term() {
  // Later waiters share the round that starts when the outstanding one is confirmed, or on the next tick.
  if (waiters_.empty()) request_round();
  waiters_.push_back({round_ + 1, Promise<Status>(node_.loop)});
  return waiters_.back().promise.get_future();
}

void Heartbeats::fail_waiters() {
  for (const Waiter& waiter : waiters_) waiter.promise.set_value(ErrorCode::kNotLeader);
  waiters_.clear();
}

}  // namespace shoal::raft
