// Confirms that an inode does not exist, before another set removes its chunks. Fails with kConflict if it
// does.
#include "server/service/confirmed_absence.h"
#include "server/service/operation_list.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.confirm_missing_inode()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_inode(request.confirm_missing_inode());
  reads.locks.push_back({.key = make_inode_key(request.confirm_missing_inode()), .is_exclusive = false});
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SHOAL_ASSIGN(const std::optional<pb::Inode> inode,
               find_inode(context.state, request.confirm_missing_inode()));
  if (inode) return ErrorCode::kConflict;
  record_absence(context.state, make_inode_key(request.confirm_missing_inode()));
  return {};
}

}  // namespace

constinit const Operation kConfirmMissingInodeOperation{
    .operation_case = pb::SetRequest::kConfirmMissingInode,
    .roles = kServerRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_confirmed_proposal,
};

}  // namespace shoal
