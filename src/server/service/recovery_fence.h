// Decides which requests a set serves during and after a recovery; see control/config/recovery.h.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

class SetLeader;

// Checks one request, when it arrives and again before its reply.
class RecoveryFence {
 public:
  // Fails with kUnavailable while the request must wait, and with kEvicted if its session predates the last
  // recovery or has seen a dropped entry. Removes request.incarnation_id and request.positions.
  Status start_request(SetLeader& leader, const Peer& peer, pb::SetRequest& request);
  // Adds the incarnation and the position to `reply`, or replaces it if a recovery may have begun meanwhile.
  void finish_request(const SetLeader& leader, SetReply& reply) const;

 private:
  Status check_incarnation(const SetLeader& leader, const Peer& peer, pb::SetRequest& request);

  SetPositionList positions_;                    // Those of the request.
  std::optional<std::uint64_t> incarnation_id_;  // That in which a client's request was admitted.
};

// Sets response.refuses_clients and response.refuses_sender. A leader that refuses requests still answers
// pings, so that it can be found, and only these fields tell their senders to treat the set as down.
void describe_refusals(const SetLeader& leader, Role sender_role, pb::SetResponse& response);

// Fails with kUnavailable if `request` changes names, attributes or content, and was admitted before the
// fence began, or by a recovery that has ended.
Status check_fenced_mutation(const SetState& state, const pb::SetRequest& request);

}  // namespace shoal
