// Renews the logged watches of each holder, and applies its releases. A proxy relays its clients'
// heartbeats with it.
#include "base/common/safety_rule.h"
#include "protocol/file_cache_rules.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  for (const pb::RenewLeases::Holder& holder : request.renew_leases().holders()) {
    SHOAL_TRY(require(
        holder.holder_id() == request.session_id() || request.lease_request().proxy_set_id() != kNoSet,
        "only a proxy renews the leases of another session"));
    SHOAL_TRY(validate_limit("release_count", holder.releases_size(), kMaxLeaseReleaseCount));
  }
  return {};
}

// Returns false if the holder must renew directly. A relay must not keep the watches of a holder that this
// leader cannot recall.
bool try_accept_relay(SetLeader& leader, const pb::RenewLeases& relay,
                      const pb::RenewLeases::Holder& holder) {
  const SetState& state = leader.context.state;
  const ConnectionId connection_id = leader.holder_connections.find_answering_connection(holder.holder_id());
  const auto is_owned = [&](InodeId inode_id) { return state.owns(get_slot(inode_id)); };
  if (connection_id == 0 || relay.relayed_incarnation_id() != state.get_incarnation().id() ||
      leader.context.is_fenced() || !leader.witness_lease.is_valid() ||
      !std::ranges::all_of(holder.open_inode_ids(), is_owned))
    return false;
  if (holder.open_inode_ids().empty()) return true;
  pb::SetRequest request;
  request.set_opener_session_id(holder.holder_id());
  *request.mutable_renew_handles()->mutable_inode_ids() = holder.open_inode_ids();
  SetReply reply;
  leader.record_handle_renewal({connection_id, request, {}, reply});
  return true;
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (is_enforced(SafetyRule::kConfirmOwnerLeadership))
    SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  const pb::RenewLeases& request = call.request.renew_leases();
  for (const pb::RenewLeases::Holder& holder : request.holders()) {
    pb::WatchRenewal& renewal = *call.reply.response.add_watch_renewals();
    if (leader.context.state.evicted_clients.get_ids().contains(holder.holder_id())) continue;
    if (request.has_relayed_incarnation_id() && !try_accept_relay(leader, request, holder)) continue;
    leader.watches.apply_releases(holder.holder_id(), holder.releases(), /*is_logged=*/false);
    leader.watches.renew_holder(holder.holder_id(), renewal);
  }
  co_return {};
}

}  // namespace

constinit const Operation kRenewLeasesOperation{
    .operation_case = pb::SetRequest::kRenewLeases,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
