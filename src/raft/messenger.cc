#include "raft/messenger.h"

#include "base/common/escape.h"
#include "raft/node.h"
#include "rpc/message_codec.h"

namespace shoal::raft {
namespace {

// Longer than the transport takes to replace a silent connection, which it does only while a call waits.
constexpr Duration kDispatchedCallTimeout = 3s;

}  // namespace

Packet make_failure(const Error& error) {
  Packet packet;
  packet.envelope.mutable_failure()->set_message(escape_name(error.to_string()));
  return packet;
}

Message Messenger::encode(MemberId recipient_id, Packet packet) const {
  node_.rejoin.update_host_mark();
  wire::Envelope& envelope = packet.envelope;
  envelope.set_group_id(node_.get_group_id());
  envelope.set_sender_id(node_.get_id());
  envelope.set_recipient_id(recipient_id);
  envelope.set_term(node_.get_term());
  envelope.set_incarnation(node_.rejoin.get_incarnation());
  envelope.set_rejoin_state(node_.rejoin.get_state());
  node_.dropped_entries.export_elections(envelope);
  return encode_message(envelope, std::move(packet.payloads));
}

void Messenger::send(const pb::RaftMember& recipient, Channel channel, Packet packet) {
  if (!node_.is_running()) return;
  node_.transport.send(node_.memberships.resolve_address(recipient), channel, Service::kRaft,
                       encode(recipient.id(), std::move(packet)));
}

void Messenger::reply(ReplyPath path, Packet packet) {
  if (!node_.is_running()) return;
  if (path.responder) packet.envelope.set_wall_time(node_.loop.get_wall_time_ns());
  Message message = encode(path.member_id, std::move(packet));
  if (path.responder) {
    path.responder(std::move(message));
  } else {
    node_.transport.push(path.connection_id, Service::kRaft, std::move(message));
  }
}

Task<Result<Packet>> Messenger::call_address(pb::RaftMember recipient, Channel channel, Packet packet,
                                             Duration timeout) {
  if (!node_.is_running()) co_return ErrorCode::kUnavailable;
  const MonotonicTime send_time = node_.loop.now();
  SHOAL_CO_ASSIGN(Message reply, co_await node_.transport.call(
                                     node_.memberships.resolve_address(recipient), channel, Service::kRaft,
                                     encode(recipient.id(), std::move(packet)), timeout));
  if (!node_.is_running()) co_return ErrorCode::kUnavailable;
  SHOAL_CO_ASSIGN(wire::Envelope envelope, decode_body<wire::Envelope>(reply.body));
  if (envelope.wall_time() != 0 && is_from(envelope, recipient.id()))
    node_.wall_clocks.add_sample(
        {recipient.id(), Duration(envelope.wall_time()), send_time, node_.loop.now()});
  co_return Packet{std::move(envelope), std::move(reply.payloads)};
}

Task<Result<Packet>> Messenger::call(pb::RaftMember recipient, Channel channel, Packet packet,
                                     Duration timeout) {
  Result<Packet> reply = co_await call_address(recipient, channel, std::move(packet), timeout);
  if (!reply) {
    co_return make_error(ErrorCode::kUnavailable, "no reply from {}: {}", recipient.name(),
                         reply.error().to_string());
  }
  if (!is_from(reply->envelope, recipient.id())) {
    co_return make_error(ErrorCode::kNotFound, "another disk is at the address of {}", recipient.name());
  }
  if (reply->envelope.has_failure()) {
    co_return make_error(ErrorCode::kIo, "{}: {}", recipient.name(), reply->envelope.failure().message());
  }
  co_return reply;
}

void Messenger::start_call(const pb::RaftMember& recipient, Channel channel, Packet packet) {
  calls_.spawn(dispatch_reply(recipient, channel, std::move(packet)));
}

Task<> Messenger::dispatch_reply(pb::RaftMember recipient, Channel channel, Packet packet) {
  const MemberId recipient_id = recipient.id();
  const Term request_term = node_.get_term();
  const bool is_append = packet.envelope.has_append();
  const Result<Packet> reply =
      co_await call_address(std::move(recipient), channel, std::move(packet), kDispatchedCallTimeout);
  if (request_term != node_.get_term()) co_return;
  if (reply) {
    node_.handle_reply(recipient_id, reply->envelope);
  } else if (is_append && reply.code() == ErrorCode::kUnavailable && node_.leader) {
    node_.leader->handle_failed_append(recipient_id);
  }
}

void Messenger::prepare_connections() {
  for (const pb::RaftMember& voter : node_.memberships.get_latest().voters()) {
    if (voter.id() == node_.get_id()) continue;
    for (const Channel channel : {Channel::kHeartbeat, Channel::kDefault})
      node_.transport.prepare_connection(node_.memberships.resolve_address(voter), channel);
  }
}

bool Messenger::is_from(const wire::Envelope& reply, MemberId member_id) const {
  return reply.sender_id() == member_id &&
         (reply.group_id() == node_.get_group_id() || reply.group_id() == 0);
}

}  // namespace shoal::raft
