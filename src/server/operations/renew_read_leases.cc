// Renews all leases that a proxy holds from this set.
#include "base/common/safety_rule.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (is_enforced(SafetyRule::kConfirmOwnerLeadership))
    SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  leader.leases.renew_proxy_session(call.request, call.connection_id, call.reply.response);
  co_return {};
}

}  // namespace

constinit const Operation kRenewReadLeasesOperation{
    .operation_case = pb::SetRequest::kRenewReadLeases,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .serve = serve_request,
};

}  // namespace shoal
