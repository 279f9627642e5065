// Frees the locks and leases of an evicted client, whose caches have expired.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  SHOAL_CO_TRY(co_await leader.clients.release_client(call.request));
  co_return co_await leader.write_leases.recall_client_leases(call.request.release_evicted_client());
}

}  // namespace

constinit const Operation kReleaseEvictedClientOperation{
    .operation_case = pb::SetRequest::kReleaseEvictedClient,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSlotList,
    .serve = serve_request,
};

}  // namespace shoal
