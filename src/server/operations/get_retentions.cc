// Returns the retentions of the projects whose home this set is.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/history/snapshot_catalog.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_items(request, request.get_retentions().inode_ids(), get_slot);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const InodeId project_id : request.get_retentions().inode_ids())
    reads.keys.push_back(make_catalog_key(project_id));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  for (const InodeId project_id : request.get_retentions().inode_ids()) {
    SHOAL_ASSIGN(*context.response.add_retentions(), get_home_retention(context.state, project_id));
  }
  return {};
}

// The horizon of an idle home must still reach the epoch of the sender's latest versions.
Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const Timestamp epoch_start = call.request.clock() - call.request.clock() % kSnapshotEpochLength.count();
  SHOAL_CO_TRY(co_await raise_clock(leader.context, epoch_start));
  co_return co_await serve_read(leader, call);
}

}  // namespace

constinit const Operation kGetRetentionsOperation{
    .operation_case = pb::SetRequest::kGetRetentions,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
