// Returns an inode with its link target and extended attributes.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.get_inode()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.locks.push_back({.key = make_inode_key(request.get_inode()), .is_exclusive = false});
  reads.inode_access = {.inode_id = request.get_inode()};
}

Result<std::size_t> estimate_size(const pb::SetRequest& request, SetState& state) {
  SHOAL_ASSIGN(const std::optional<std::string_view> record,
               state.store.find(make_inode_key(request.get_inode())));
  return record ? record->size() : 0;
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(*context.response.mutable_inode(), get_inode(context.state, request.get_inode()));
  // Their ids would let a read-only client act for other sessions.
  context.response.mutable_inode()->clear_page_leases();
  context.response.mutable_inode()->clear_suspected_lease_id();
  context.response.mutable_inode()->clear_watchers();
  return {};
}

}  // namespace

constinit const Operation kGetInodeOperation{
    .operation_case = pb::SetRequest::kGetInode,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .estimate_reply_size = estimate_size,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
