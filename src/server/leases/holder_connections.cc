#include "server/leases/holder_connections.h"

#include "base/common/safety_rule.h"
#include "protocol/protocol_limits.h"
#include "rpc/message_codec.h"
#include "state/namespace/leases.h"

namespace shoal {

// Channel::kStream carries no push, and Channel::kBulk delays one. A relay_move has a client's session id,
// but comes from a server.
void HolderConnections::record_request(ConnectionId connection_id, const pb::SetRequest& request,
                                       bool has_payloads) {
  const std::uint64_t session_id = get_sender_id(request);
  if (session_id == 0 || request.has_relay_move() || request.has_read_blobs() || request.has_write_chunk() ||
      request.read_chunk().chunk_index() != 0)
    return;
  auto& [known_id, has_unanswered_push] = links_[session_id];
  has_unanswered_push = false;
  if (known_id == 0 || (!has_payloads && request.read_chunk().length() < kMinBulkContentSize))
    known_id = connection_id;
}

bool HolderConnections::push_recall(const pb::Recall& message) {
  Link* link = links_.find(message.session_id());
  if (link == nullptr) return false;
  link->has_unanswered_push = is_enforced(SafetyRule::kRefuseRelayAfterPush);
  transport_.push(link->connection_id, Service::kClient, encode_message(message));
  return true;
}

ConnectionId HolderConnections::find_answering_connection(std::uint64_t session_id) {
  const Link* link = links_.find(session_id);
  return link == nullptr || link->has_unanswered_push ? 0 : link->connection_id;
}

void HolderConnections::announce_successor(std::uint64_t session_id, SetId successor_id) {
  pb::Recall message;
  message.set_session_id(session_id);
  message.set_successor_set_id(successor_id);
  push_recall(message);
}

}  // namespace shoal
