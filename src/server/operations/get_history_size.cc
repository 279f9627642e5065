// Returns the bytes of a project's history in the request's slots.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/history/versions.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kHistorySize, request.get_history_size()));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(const std::uint64_t size,
               get_history_size(context.state.store, request.get_history_size(), SlotSet(request.slots())));
  context.response.set_history_bytes(size);
  return {};
}

}  // namespace

constinit const Operation kGetHistorySizeOperation{
    .operation_case = pb::SetRequest::kGetHistorySize,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSlotList,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
