// Renews the logged watches of each holder, and applies its releases. With a lease_request, it also renews
// the read leases that the sender holds as a proxy.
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

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (is_enforced(SafetyRule::kConfirmOwnerLeadership))
    SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  for (const pb::RenewLeases::Holder& holder : call.request.renew_leases().holders()) {
    pb::WatchRenewal& renewal = *call.reply.response.add_watch_renewals();
    if (leader.context.state.evicted_clients.get_ids().contains(holder.holder_id())) continue;
    leader.watches.apply_releases(holder.holder_id(), holder.releases(), /*is_logged=*/false);
    leader.watches.renew_holder(holder.holder_id(), renewal);
  }
  if (call.request.lease_request().proxy_set_id() != kNoSet)
    leader.leases.renew_proxy_session(call.request, call.connection_id, call.reply.response);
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
