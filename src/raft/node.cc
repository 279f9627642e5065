#include "raft/node.h"

#include "raft/blob_repair.h"
#include "raft/divergence.h"
#include "raft/revival.h"
#include "raft/write_confirmation.h"
#include "rpc/message_codec.h"

namespace shoal::raft {

Node::Node(Transport& node_transport, StorageEngine& node_engine, StateMachine& node_state_machine,
           const ReplicaOptions& node_options)
    : loop(node_transport.get_loop()),
      transport(node_transport),
      engine(node_engine),
      state_machine(node_state_machine),
      options(node_options),
      status_changed(loop),
      metadata(loop, engine),
      memberships(engine),
      rejoin(*this),
      messenger(*this),
      applier(*this),
      follower(*this),
      election(*this),
      rebuild(*this),
      checkpoint_server(*this),
      comparison(*this),
      dropped_entries(*this),
      load_meter(loop, options),
      link_prober(*this),
      resignation_call_(loop, [this] { finish_resignation(); }),
      status_call_(loop, options.on_status_change ? Callback(options.on_status_change) : Callback([] {})) {}

Node::~Node() {
  transport.set_handler(Service::kRaft, {});
  transport.set_disconnect_handler({});
  engine.set_callbacks({
      .on_durable = [] {},
      .on_fatal_error = [](const Error&) {},
      .fetch_blob = [](std::string, int) -> Task<Result<Bytes>> { co_return ErrorCode::kUnavailable; },
  });
}

void Node::start() {
  engine.set_callbacks({
      .on_durable = [this] { handle_durable(); },
      .on_fatal_error = [this](const Error& error) { fail(error); },
      .fetch_blob = [this](std::string key,
                           int attempt_index) { return fetch_blob(*this, std::move(key), attempt_index); },
  });
  if (const Status status = metadata.load(); !status) {
    fail(status.error());
    return;
  }
  const bool is_new_disk = metadata.get().boot_count() == 0;
  rejoin.start();
  memberships.reset(metadata.get().initial_membership());
  state_machine.load_state();
  election.start(is_new_disk);
  transport.set_handler(Service::kRaft, [this](const Peer& peer, Message message, Responder responder) {
    handle_message(peer, std::move(message), std::move(responder));
  });
  transport.set_disconnect_handler(
      [this](ConnectionId connection_id) { election.handle_disconnect(connection_id); });
  spawn(recover());
}

Task<> Node::recover() {
  if (const Status status = co_await memberships.scan_log(); !status) fail(status.error());
  if (const Status status = co_await recheck_unknown_commands(*this); !status) fail(status.error());
  co_await metadata.wait_until_saved();
  if (phase_ != Phase::kStarting) co_return;
  phase_ = Phase::kRunning;
  if (!metadata.get().divergence().empty()) co_return mark_diverged(metadata.get().divergence());
  applier.resume();
  election.campaign_soon();
  notify_status_change();
}

Task<> Node::wait_until_started() {
  while (phase_ == Phase::kStarting) co_await status_changed.wait();
}

void Node::handle_message(const Peer& peer, Message message, Responder responder) {
  if (peer.role != Role::kServer || !is_running()) return;
  Result<wire::Envelope> envelope = decode_body<wire::Envelope>(message.body);
  if (!envelope) return;
  ReplyPath path{peer.connection_id, envelope->sender_id(), std::move(responder)};
  if (is_revoked(*this, envelope->sender_id())) {
    Packet packet;
    packet.envelope.mutable_removal_notice()->set_is_revocation(true);
    messenger.reply(std::move(path), std::move(packet));
  } else if (is_addressed_by(*envelope)) {
    dispatch({*std::move(envelope), std::move(message.payloads)}, std::move(path));
  } else if (path.responder) {
    const bool refuses_bootstrap = envelope->recipient_id() == 0 && options.is_former_member;
    Packet packet =
        refuses_bootstrap ? make_failure({ErrorCode::kNotPermitted, "a former member"}) : Packet();
    packet.envelope.set_joins_by_address(options.replace_empty_disks);
    messenger.reply(std::move(path), std::move(packet));
  }
}

bool Node::is_addressed_by(const wire::Envelope& envelope) const {
  if (envelope.recipient_id() != get_id() || envelope.sender_id() == 0 || envelope.group_id() == 0)
    return false;
  if (get_group_id() != 0) return envelope.group_id() == get_group_id();
  // Without replace_empty_disks, the owner may have promised this empty disk to another group.
  if (envelope.has_removal_notice()) return options.replace_empty_disks;
  return envelope.has_append() || envelope.has_heartbeat() || envelope.has_vote_request();
}

void Node::dispatch(Packet packet, ReplyPath path) {
  const wire::Envelope& envelope = packet.envelope;
  switch (envelope.body_case()) {
    case wire::Envelope::kAppend:
    case wire::Envelope::kHeartbeat:
      handle_leader_message(std::move(packet), std::move(path));
      break;
    case wire::Envelope::kAppendAccepted:
    case wire::Envelope::kAppendRejected:
      handle_reply(envelope.sender_id(), envelope);
      break;
    case wire::Envelope::kVoteRequest:
      // A candidate with a more recent log may have been added again by entries that this log lacks.
      if (is_removed(memberships.get_applied(), envelope.sender_id()) &&
          !is_member(memberships.get_latest(), envelope.sender_id()) &&
          LogPosition{envelope.vote_request().last_term(), envelope.vote_request().last_index()} <=
              get_last_position(engine)) {
        // The notice erases a copy, which a group without a leader may need for its revival.
        messenger.reply(std::move(path), known_leader_.id() != 0 ? create_removal_notice() : Packet());
      } else {
        election.handle_vote_request(envelope, std::move(path));
      }
      break;
    case wire::Envelope::kCampaignOrder:
      if (envelope.term() == get_term()) election.campaign_for_transfer();
      break;
    case wire::Envelope::kRebuildNotice:
      if (leader) leader->request_heartbeats();
      break;
    case wire::Envelope::kLinkProbe:
      messenger.reply(std::move(path), {});
      break;
    case wire::Envelope::kRemovalNotice:
      handle_removal_notice(envelope);
      break;
    case wire::Envelope::kCheckpointRequest:
      checkpoint_server.handle_request(envelope.checkpoint_request(), std::move(path));
      break;
    case wire::Envelope::kBlobRequest:
      spawn(serve_blob(*this, envelope.blob_request().key(), std::move(path)));
      break;
    case wire::Envelope::kWriteChecksumRequest:
      spawn(serve_write_checksum(*this, envelope.write_checksum_request(), std::move(path)));
      break;
    case wire::Envelope::kDigestRequest: {
      Packet reply;
      *reply.envelope.mutable_digest_reply() = comparison.poll_digest(envelope.digest_request());
      messenger.reply(std::move(path), std::move(reply));
      break;
    }
    default:
      break;
  }
}

void Node::handle_leader_message(Packet packet, ReplyPath path) {
  const wire::Envelope& envelope = packet.envelope;
  if (envelope.term() < get_term() || (envelope.term() == get_term() && leader)) {
    if (envelope.has_heartbeat()) election.handle_stale_heartbeat(envelope.term());
    if (path.responder) messenger.reply(std::move(path), {});
    return;
  }
  // Recording the leader as the vote keeps a replica that forgot its vote from casting another in this term.
  if (envelope.term() > get_term() || metadata.get().voted_for() == 0 || get_group_id() == 0) {
    step_down();
    metadata.edit().set_group_id(envelope.group_id());
    enter_term(envelope.term(), envelope.sender_id());
  }
  memberships.set_forced(std::nullopt);
  election.handle_leader_message(envelope, path.connection_id);
  if (!dropped_entries.try_release_log(envelope.uncertain_elections())) return;
  if (envelope.has_heartbeat()) {
    follower.handle_heartbeat(envelope.heartbeat(), std::move(path));
  } else {
    follower.handle_append(std::move(packet), std::move(path));
  }
}

void Node::handle_reply(MemberId member_id, const wire::Envelope& reply) {
  if (!messenger.is_from(reply, member_id)) {
    if (leader) leader->handle_other_disk(member_id, reply);
    return;
  }
  if (reply.has_removal_notice()) return handle_removal_notice(reply);
  observe_term(reply.term());
  if (leader && reply.term() == get_term()) leader->handle_reply(reply);
}

void Node::handle_durable() {
  if (!is_running()) return;
  if (leader) return leader->handle_durable();
  follower.handle_durable();
  applier.apply_entries();
}

void Node::set_known_leader(const pb::RaftMember& member) {
  if (member.id() == known_leader_.id() && member.address() == known_leader_.address()) return;
  known_leader_ = member;
  notify_status_change();
}

void Node::enter_term(Term term, MemberId voted_for) {
  SHOAL_CHECK(!leader && term >= get_term(), "term={} current_term={}", term, get_term());
  if (term > get_term()) {
    follower.reset();
    set_known_leader({});
  }
  metadata.edit().set_term(term);
  metadata.edit().set_voted_for(voted_for);
  metadata.save();
}

void Node::become_leader(const Ballot& ballot) {
  loop.get_logger().info("raft: elected: term={} last_index={} vote_count={} proven_vote_count={}",
                         get_term(), engine.get_last_index(), ballot.granted_votes.size(),
                         ballot.count_votes(wire::PROVEN));
  rejoin.finish();
  leader = std::make_unique<Leader>(*this);
  leader->start(ballot);
}

void Node::step_down() {
  election.wait_for_leader();
  is_resigning_ = false;
  if (!leader) return;
  const std::unique_ptr<Leader> previous_leader = std::move(leader);
  set_known_leader({});
  previous_leader->stop();
}

void Node::observe_term(Term term) {
  if (term <= get_term()) return;
  step_down();
  enter_term(term, 0);
}

Task<> Node::prepare_handover() {
  // For the followers' TLS handshakes, which would otherwise be most of the stall.
  constexpr Duration kConnectionTime = 20ms;
  const MonotonicTime ready_time = loop.now() + kConnectionTime;
  leader->announce_handover();
  co_await state_machine.prepare_handover();
  co_await sleep_for(loop, std::max(ready_time - loop.now(), Duration::zero()));
}

void Node::resign(std::optional<pb::RaftMember> successor) {
  is_resigning_ = true;
  successor_ = std::move(successor);
  resignation_call_.schedule();
}

void Node::finish_resignation() {
  if (!is_resigning_) return;
  step_down();
  if (!successor_) return;
  loop.get_logger().info("raft: handing over to {}: term={}", successor_->name(), get_term());
  election.order_campaign(*successor_);
  set_known_leader(*successor_);
}

void Node::fail(const Error& error) {
  if (std::exchange(phase_, Phase::kFailed) == Phase::kFailed) return;
  loop.get_logger().critical("raft: stopped: {}", error.to_string());
  resign(std::nullopt);
  notify_status_change();
  if (options.on_fatal_error) options.on_fatal_error(error);
}

void Node::revoke() {
  if (!is_running()) return;
  loop.get_logger().warn("raft: the group was revived without this member: group_id={}", get_group_id());
  phase_ = Phase::kRevoked;
  resign(std::nullopt);
  notify_status_change();
}

void Node::mark_diverged(std::string reason) {
  if (!is_running()) return;
  loop.get_logger().critical("raft: diverged, out of service and keeping the data: {}", reason);
  phase_ = Phase::kDiverged;
  metadata.edit().set_divergence(std::move(reason));
  metadata.save();
  set_known_leader({});
  resign(std::nullopt);
  notify_status_change();
}

Packet Node::create_removal_notice() const {
  Packet packet;
  packet.envelope.mutable_removal_notice()->set_index(memberships.get_applied().index());
  packet.envelope.mutable_removal_notice()->set_term(memberships.get_applied().term());
  return packet;
}

void Node::handle_removal_notice(const wire::Envelope& envelope) {
  const wire::RemovalNotice& notice = envelope.removal_notice();
  if (notice.is_revocation()) return revoke();
  // A later membership may have added this member again.
  const wire::Membership& latest = memberships.get_latest();
  if (!is_running() || std::pair(latest.term(), latest.index()) > std::pair(notice.term(), notice.index()))
    return;
  if (!dropped_entries.try_release_log(envelope.uncertain_elections())) return;
  loop.get_logger().warn("raft: removed from the group: group_id={} index={}", get_group_id(),
                         notice.index());
  phase_ = Phase::kRemoved;
  resign(std::nullopt);
  notify_status_change();
}

void Node::notify_status_change() {
  status_changed.notify_all();
  status_call_.schedule();
}

}  // namespace shoal::raft
