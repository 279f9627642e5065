// Renews a proxy's coverage of all slots that this set owns; see server/leases/coverage_ledger.h.
#include "base/common/safety_rule.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (is_enforced(SafetyRule::kConfirmOwnerLeadership))
    SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  pb::Coverage coverage;
  SHOAL_CO_TRY(leader.leases.renew_coverage(call.request.renew_coverage(), coverage));
  *call.reply.response.mutable_coverage() = std::move(coverage);
  co_return {};
}

}  // namespace

constinit const Operation kRenewCoverageOperation{
    .operation_case = pb::SetRequest::kRenewCoverage,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .serve = serve_request,
};

}  // namespace shoal
