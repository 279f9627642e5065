#include "server/service/recovery_fence.h"

#include "server/service/set_leader.h"

namespace shoal {
namespace {

// False for the work of servers, and for an administrator's commands that have no session.
bool is_client_request(const Peer& peer, const pb::SetRequest& request) {
  if (peer.role == Role::kServer) return false;
  return peer.role != Role::kAdministrator || request.has_retry_id() || request.has_opener_session_id();
}

Status check_recovery_version(const SetState& state, const pb::SetRequest& request) {
  const pb::VolumeIncarnation& incarnation = state.get_incarnation();
  if (request.recovery_version() == (incarnation.is_fenced() ? incarnation.version() : 0)) return {};
  return make_error(ErrorCode::kUnavailable, "recovery_version={} is not that of the fence of replica set {}",
                    request.recovery_version(), state.get_set_id());
}

Error make_fence_error() { return {ErrorCode::kUnavailable, "a recovery of the volume may be running"}; }

bool is_refusing_clients(const SetLeader& leader) {
  const LeaderContext& context = leader.context;
  return context.state.is_initialized() && (context.is_fenced() || !leader.witness_lease.is_valid());
}

// A fenced set serves other servers, which run the recovery. Without a witness, it logs none of their
// changes.
bool is_refusing_role(const SetLeader& leader, Role role) {
  if (role != Role::kServer) return is_refusing_clients(leader);
  return leader.context.is_awaiting_recovery() || leader.context.has_lost_witness;
}

}  // namespace

Status RecoveryFence::start_request(SetLeader& leader, const Peer& peer, pb::SetRequest& request) {
  positions_ = request.positions();
  request.clear_positions();
  if (request.ping().waits_for_commits() && is_refusing_role(leader, peer.role)) return make_fence_error();
  if (request.has_ping() && !request.ping().checks_access_times()) return {};
  SHOAL_TRY(check_incarnation(leader, peer, request));
  PositionTracker& tracker = leader.context.positions;
  // A revived set may repeat the positions of its lost history.
  if (!request.has_set_incarnation() && tracker.has_dropped_position(positions_)) {
    if (peer.role == Role::kServer) return make_fence_error();
    return Error{ErrorCode::kEvicted,
                 "a confirmation has dropped changes that this client has seen; mount or connect again"};
  }
  if (peer.role != Role::kReadOnlyClient) tracker.record_request(positions_);
  return {};
}

Status RecoveryFence::check_incarnation(const SetLeader& leader, const Peer& peer, pb::SetRequest& request) {
  const LeaderContext& context = leader.context;
  if (request.recovery_version() != 0) {
    if (peer.role != Role::kServer)
      return Error{ErrorCode::kAccessDenied, "only a server may set recovery_version"};
    SHOAL_TRY(check_recovery_version(context.state, request));
  }
  if (context.is_awaiting_recovery() && (request.has_slot() || request.has_slots()))
    return make_fence_error();
  // A new set learns the incarnation with its initialization.
  if (!is_client_request(peer, request) || !context.state.is_initialized()) return {};
  const std::uint64_t incarnation_id = context.state.get_incarnation().id();
  if (request.has_incarnation_id() && request.incarnation_id() != incarnation_id)
    return make_recovery_eviction();
  if (is_refusing_clients(leader)) return make_fence_error();
  request.clear_incarnation_id();
  incarnation_id_ = incarnation_id;
  return {};
}

void RecoveryFence::finish_request(const SetLeader& leader, SetReply& reply) const {
  leader.context.positions.describe_reply(positions_, reply.response);
  if (!incarnation_id_) return;
  if (*incarnation_id_ == leader.context.state.get_incarnation().id() && leader.witness_lease.is_valid()) {
    reply.response.set_incarnation_id(*incarnation_id_);
  } else {
    reply = make_reply(make_fence_error());
  }
}

void describe_refusals(const SetLeader& leader, Role sender_role, pb::SetResponse& response) {
  response.set_refuses_clients(is_refusing_clients(leader));
  response.set_refuses_sender(is_refusing_role(leader, sender_role));
}

Status check_fenced_mutation(const SetState& state, const pb::SetRequest& request) {
  // A leader uses these to end the leases of evicted clients, for which a repair may wait.
  if (request.has_change_page_lease() || request.has_list_watcher()) return {};
  return request.has_retry_id() || request.has_repair_directory() ? check_recovery_version(state, request)
                                                                  : Status();
}

}  // namespace shoal
