// Sets or removes one extended attribute.
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.set_extended_attribute().inode_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("extended_attribute_size", request.set_extended_attribute().ByteSizeLong(),
                        2 * kMaxExtendedAttributeBytes);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const InodeId inode_id = request.set_extended_attribute().inode_id();
  reads.locks.push_back({.key = make_inode_key(inode_id), .is_exclusive = false});
  reads.inode_access = {.inode_id = inode_id, .changes_attributes = true, .may_change_directory = true};
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return set_extended_attribute(context.state, request.set_extended_attribute());
}

}  // namespace

constinit const Operation kSetExtendedAttributeOperation{
    .operation_case = pb::SetRequest::kSetExtendedAttribute,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .validate = validate_fields,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_mutation,
};

}  // namespace shoal
