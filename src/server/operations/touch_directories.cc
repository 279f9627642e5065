// Raises the modification times of wide directories whose entries another set has changed.
// In a request without slots, a drained set passes its times to this set, which reports them as its own.
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/entries.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  if (!request.has_slots())
    return validate_limit("item_count", request.touch_directories().times_size(), kMaxBatchItemCount);
  return validate_items(request, request.touch_directories().times(),
                        [](const pb::DirectoryTime& item) { return get_slot(item.directory_id()); });
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const pb::DirectoryTime& time : request.touch_directories().times())
    reads.add_inode(time.directory_id());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  if (request.has_slots() || request.has_slot())
    return touch_directories(context.state, request.touch_directories());
  for (const pb::DirectoryTime& time : request.touch_directories().times())
    SHOAL_TRY(record_directory_time(context.state, time.directory_id(), time.timestamp()));
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  // Only a periodic report names its sender. An rmdir or a drain waits for any other.
  const auto serve =
      call.request.touch_directories().set_id() != kNoSet ? serve_deferred_proposal : serve_proposal;
  return serve(leader, call);
}

}  // namespace

constinit const Operation kTouchDirectoriesOperation{
    .operation_case = pb::SetRequest::kTouchDirectories,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
