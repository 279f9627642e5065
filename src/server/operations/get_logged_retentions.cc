// Returns the retentions that this set has of some projects. Their gaps are those of the request's slots.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("item_count", request.get_logged_retentions().inode_ids_size(), kMaxBatchItemCount);
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  const SlotSet slots(request.slots());
  for (const InodeId project_id : request.get_logged_retentions().inode_ids()) {
    const pb::Retention* logged = context.state.retentions.find_retention(project_id);
    if (logged == nullptr) continue;
    pb::Retention& retention = *context.response.add_retentions() = *logged;
    retention.clear_gaps();
    for (const pb::Retention::Gap& gap : logged->gaps()) {
      if (!SlotSet(gap.slots()).intersect(slots).empty())
        *retention.add_gaps()->mutable_epoch_bounds() = gap.epoch_bounds();
    }
  }
  return {};
}

// A loss starts at the set's last command, which must therefore follow the sender's past epochs.
Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const Timestamp epoch_start = call.request.clock() - call.request.clock() % kSnapshotEpochLength.count();
  SHOAL_CO_TRY(co_await raise_clock(leader.context, epoch_start));
  co_return co_await serve_read(leader, call);
}

}  // namespace

constinit const Operation kGetLoggedRetentionsOperation{
    .operation_case = pb::SetRequest::kGetLoggedRetentions,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
