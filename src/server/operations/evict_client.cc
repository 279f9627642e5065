// Makes the owner of the slots, and each later one, refuse a client.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return require(request.evict_client() != 0, "evict_client is 0");
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return context.state.evicted_clients.evict_client(request.evict_client());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await serve_proposal(leader, call));
  call.reply.response.set_cache_lifetime_ms(ClientManager::get_cache_lifetime() / 1ms);
  co_return {};
}

}  // namespace

constinit const Operation kEvictClientOperation{
    .operation_case = pb::SetRequest::kEvictClient,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
