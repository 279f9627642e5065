// Copies the entries of a widened directory again, if a revival of this set may have lost them.
#include "server/directories/entry_restoration.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.gate.wait_until_runnable(call.request, false));
  co_return co_await restore_entries(leader.context, call.request.restore_entries());
}

}  // namespace

constinit const Operation kRestoreEntriesOperation{
    .operation_case = pb::SetRequest::kRestoreEntries,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .serve = serve_request,
};

}  // namespace shoal
