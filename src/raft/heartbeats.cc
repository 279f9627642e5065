#include "raft/heartbeats.h"

#include "raft/node.h"

namespace shoal::raft {

Heartbeats::Heartbeats(Node& node, Quorum& quorum, const SlowMemberDetector& slow_members)
    : node_(node),
      quorum_(quorum),
      slow_members_(slow_members),
      round_call_(node.loop, [this] { send_round(); }) {}

bool Heartbeats::handle_tick() {
  if (unconfirmed_duration_ >= node_.options.quorum_timeout) return false;
  quiet_tick_count_ = is_quiet() ? std::min(quiet_tick_count_ + 1, kMinIdleTickCount) : 0;
  previous_tick_last_index_ = node_.engine.get_last_index();
  unconfirmed_duration_ += get_interval();
  send_round();
  return true;
}

bool Heartbeats::is_quiet() const {
  const LogIndex last_index = node_.engine.get_last_index();
  return !slow_members_.needs_samples() && last_index == previous_tick_last_index_ &&
         last_index == node_.applier.get_applied_index() &&
         std::ranges::all_of(quorum_.get_members(), [last_index](const auto& entry) {
           const RemoteMember& member = entry.second;
           return member.is_silent() ||
                  (member.is_available() && member.replicator.get_match_index() == last_index);
         });
}

Duration Heartbeats::get_interval() const { return node_.options.get_heartbeat_interval(is_idle()); }

void Heartbeats::announce_handover() {
  announces_handover_ = true;
  request_round();
}

void Heartbeats::send_round() {
  wire::Heartbeat common;
  *common.mutable_leader() = node_.get_known_leader();
  common.set_round(++round_);
  common.set_is_idle(is_idle());
  common.set_probe_rate(slow_members_.get_probe_rate());
  common.set_announces_handover(std::exchange(announces_handover_, false));
  // The followers' promises start later than now.
  const Duration lease_duration = node_.options.get_lease_duration(is_idle());
  common.set_lease_expiry_ns((node_.loop.now() + lease_duration).time_since_epoch().count());
  common.set_agreed_time(node_.get_agreed_time().count());
  common.set_commit_index(node_.applier.get_commit_index());
  common.set_min_checksum_index(node_.applier.get_checksums().get_min_request_index());
  set_retention(common);
  node_.rejoin.export_marks(*common.mutable_marks());

  for (auto& [id, member] : quorum_.get_members()) {
    member.heartbeat_latency.record_request(round_, node_.loop.now());
    Packet packet;
    wire::Heartbeat& heartbeat = *packet.envelope.mutable_heartbeat() = common;
    if (member.contact.is_rejoining && member.contact.is_counted()) {
      heartbeat.set_rejoin_incarnation(member.contact.incarnation);
      heartbeat.set_rejoin_index(member.contact.rejoin_index);
    }
    heartbeat.set_verified_index(member.verified_index);
    add_rebuild_order(member, heartbeat);
    node_.messenger.start_call(member.replicator.get_member(), Channel::kHeartbeat, std::move(packet));
  }
  update_lease();
}

// Followers come first among the sources, which spares the leader's disk and network.
void Heartbeats::add_rebuild_order(const RemoteMember& member, wire::Heartbeat& heartbeat) const {
  const std::optional<LogIndex> rebuild_index = member.replicator.get_rebuild_index();
  if (!rebuild_index) return;
  // The log cannot continue an earlier checkpoint, and has no term for it.
  const LogIndex min_index = std::max(*rebuild_index, node_.engine.get_first_index() - 1);
  wire::RebuildOrder& order = *heartbeat.mutable_rebuild_order();
  order.set_min_index(min_index);
  order.set_min_index_term(node_.engine.get_term(min_index).value_or(0));
  for (const auto& [id, source] : quorum_.get_members()) {
    if (&source != &member && source.is_available() && source.contact.applied_index >= min_index) {
      *order.add_sources() = source.replicator.get_member();
    }
  }
  *order.add_sources() = node_.get_known_leader();
}

// A rebuild may take longer than the log's size limit lasts, and would then start again for ever.
void Heartbeats::set_retention(wire::Heartbeat& heartbeat) {
  LogIndex index = node_.applier.get_commit_index();
  for (const auto& [id, member] : quorum_.get_members()) {
    const Replicator& replicator = member.replicator;
    const LogIndex member_index = replicator.get_rebuild_index().value_or(replicator.get_match_index());
    const bool is_rebuilding = member.is_alive() && replicator.is_recovering();
    if (is_rebuilding || member_index >= min_retained_index_) index = std::min(index, member_index);
    if (is_rebuilding) heartbeat.set_ignores_retention_limit(true);
  }
  heartbeat.set_retention_index(index + 1);
  node_.engine.set_retention_index(heartbeat.retention_index(), heartbeat.ignores_retention_limit());
}

void Heartbeats::handle_reply(RemoteMember& member, const wire::HeartbeatReply& reply) {
  Contact& contact = member.contact;
  if (reply.round() <= contact.acknowledged_round || reply.round() > round_) return;
  contact.acknowledged_round = reply.round();
  contact.lease_expiry = std::max(contact.lease_expiry, MonotonicTime(Duration(reply.lease_expiry_ns())));
  contact.applied_index = reply.applied_index();
  contact.is_rebuilding = reply.is_rebuilding();
  contact.rebuilt_bytes = reply.rebuilt_bytes();
  contact.is_unverified_copy = reply.is_unverified_copy();
  contact.is_out_of_space = reply.is_out_of_space();
  contact.space = reply.space();
  contact.load = reply.load();
  contact.speed = reply.speed();
  member.heartbeat_latency.record_reply(reply.round(), node_.loop.now());
  node_.rejoin.add_mark(reply.mark());
  if (!reply.is_saving()) contact.saved_round = reply.round();
  if (std::exchange(contact.epoch, reply.mark().epoch()) != reply.mark().epoch() && contact.is_rejoining) {
    contact.restart_round = round_;
    request_round();
  }

  const std::optional<LogIndex> rebuild_index = member.replicator.get_rebuild_index();
  if (rebuild_index && !contact.is_rebuilding && contact.applied_index >= *rebuild_index) {
    member.replicator.restart();
  }
  if (quorum_.confirm_rejoining_members()) request_round();
  update_lease();
}

void Heartbeats::update_lease() {
  lease_expiry_ = quorum_.get_majority_value(MonotonicTime::max(), MonotonicTime::min(),
                                             [](const auto& member) { return member.contact.lease_expiry; });
  const auto round = quorum_.get_majority_value<std::uint64_t>(
      round_, 0, [](const auto& member) { return member.contact.acknowledged_round; });
  if (round <= confirmed_round_) return;
  confirmed_round_ = round;
  unconfirmed_duration_ = Duration::zero();
  for (; !waiters_.empty() && waiters_.front().round <= round; waiters_.pop_front()) {
    waiters_.front().promise.set_value({});
  }
  if (!waiters_.empty() && waiters_.back().round > round_) request_round();
}

bool Heartbeats::has_lease() const { return node_.loop.now() < lease_expiry_; }

MonotonicTime Heartbeats::get_unanimous_round_time() const {
  MonotonicTime min_expiry = MonotonicTime::max();
  int remote_voter_count = 0;
  for (const auto& [id, member] : quorum_.get_members()) {
    if (!member.is_voter) continue;
    ++remote_voter_count;
    min_expiry = std::min(min_expiry, member.contact.lease_expiry);
  }
  if (remote_voter_count < 2 || min_expiry == MonotonicTime::min()) return MonotonicTime::min();
  return min_expiry - node_.options.get_lease_duration(/*is_idle=*/true);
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
