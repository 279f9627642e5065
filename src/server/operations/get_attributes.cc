// Returns an inode's attributes.
#include "server/leases/owner_prefetch.h"
#include "server/service/operation_list.h"
#include "server/service/record_reads.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.get_attributes()); }

void add_reads(const pb::SetRequest& request, const SetState& state, ReadSet& reads) {
  add_attribute_reads(state, request.get_attributes(), reads);
  reads.locks.push_back({.key = make_inode_key(request.get_attributes()), .is_exclusive = true});
  reads.inode_access = {.inode_id = request.get_attributes(), .uses_content = true};
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return read_attributes(context.state, request.get_attributes(), *context.response.mutable_outcome());
}

}  // namespace

constinit const Operation kGetAttributesOperation{
    .operation_case = pb::SetRequest::kGetAttributes,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read_with_prefetch,
};

}  // namespace shoal
