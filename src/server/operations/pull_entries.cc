// Copies one page of a widening directory from its home.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.gate.wait_until_runnable(call.request, false));
  co_return co_await leader.widener.pull_entries(call.request, call.reply.response);
}

}  // namespace

constinit const Operation kPullEntriesOperation{
    .operation_case = pb::SetRequest::kPullEntries,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .serve = serve_request,
};

}  // namespace shoal
