// Makes this set ask a wide directory's home before its next change; see server/directories/share_leases.h.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  // The resolution of an intent needs no attachment.
  reads.entry_range_lock = {.directory_id = request.lease_share()};
  reads.keys.push_back(make_key(Table::kAttachment, request.lease_share()));
  reads.keys.push_back(make_key(Table::kDirectoryTime, request.lease_share()));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SHOAL_ASSIGN(*context.outcome.mutable_decision(),
               get_last_share_change(context.state, request.lease_share()));
  return lease_share(context.state, request.lease_share());
}

}  // namespace

constinit const Operation kLeaseShareOperation{
    .operation_case = pb::SetRequest::kLeaseShare,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
