// Addresses, sends and receives the envelopes of one replica. A failed or removed replica sends nothing.
#pragma once

#include <optional>

#include "base/runtime/task_scope.h"
#include "raft/membership.h"

namespace shoal::raft {

class Node;

struct Packet {
  wire::Envelope envelope;
  std::vector<Bytes> payloads;
};

// Where the reply to a message goes: to its call, or else over the connection that it came from.
struct ReplyPath {
  ConnectionId connection_id = 0;
  MemberId member_id = 0;
  Responder responder;
};

Packet make_failure(const Error& error);

class Messenger {
 public:
  explicit Messenger(Node& node) : node_(node) {}

  void send(const pb::RaftMember& recipient, Channel channel, Packet packet);
  void reply(ReplyPath path, Packet packet);
  // Returns the reply, which may come from another member id at the recipient's address.
  Task<Result<Packet>> call_address(pb::RaftMember recipient, Channel channel, Packet packet,
                                    Duration timeout);
  // Fails with kUnavailable if the recipient did not answer, with kNotFound if another disk did, and with kIo
  // for a Failure. Does not adopt a greater term in the reply.
  Task<Result<Packet>> call(pb::RaftMember recipient, Channel channel, Packet packet, Duration timeout);
  // Starts a call whose reply goes to Node::handle_reply.
  void start_call(const pb::RaftMember& recipient, Channel channel, Packet packet);

  // Opens the connections that this replica would need to campaign and to lead.
  void prepare_connections();

  // True if `reply` comes from `member_id`, which belongs to this group or to none yet.
  [[nodiscard]] bool is_from(const wire::Envelope& reply, MemberId member_id) const;

 private:
  Message encode(MemberId recipient_id, Packet packet) const;
  Task<> dispatch_reply(pb::RaftMember recipient, Channel channel, Packet packet);

  Node& node_;
  TaskScope calls_;
};

}  // namespace shoal::raft
