// Returns the faults in one page of the set's history.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/history/history_check.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& /*request*/, const SetState& /*state*/, ReadSet& reads) {
  reads.ranges.push_back({make_key(kSlotTables.front()), get_prefix_end(make_key(kSlotTables.back()))});
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return check_history_page(context.state, request.check_history(), context.response);
}

}  // namespace

constinit const Operation kCheckHistoryOperation{
    .operation_case = pb::SetRequest::kCheckHistory,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSet,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
