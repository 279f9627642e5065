// Returns the attributes of those inodes that can be read without waiting, and match the request's filter.
#include "protocol/inode_filter.h"
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/record_reads.h"
#include "server/service/serving.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxBatchedAclSize = 128;

// The attributes of a striped file can take kilobytes. A client asks separately for those that are omitted.
Status read_many_attributes(SetState& state, const pb::SetRequest& request, pb::SetResponse& response) {
  std::size_t byte_count = 0;
  for (const InodeId inode_id : request.get_many_attributes().inode_ids()) {
    SHOAL_ASSIGN(std::optional<pb::Attributes> attributes,
                 find_settled_attributes(state, inode_id, get_sender_id(request)));
    if (attributes && !matches_filter(request.get_many_attributes().filter(), *attributes)) {
      response.add_rejected_inode_ids(inode_id);
      continue;
    }
    if (!attributes ||
        attributes->access_acl().size() + attributes->default_acl().size() > kMaxBatchedAclSize)
      continue;
    byte_count += attributes->ByteSizeLong();
    if (byte_count > kMaxInodeBatchBytes) return {};
    *response.add_many_attributes() = *std::move(attributes);
  }
  return {};
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_items(request, request.get_many_attributes().inode_ids(), get_slot);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const InodeId inode_id : request.get_many_attributes().inode_ids()) reads.add_inode(inode_id);
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return read_many_attributes(context.state, request, context.response);
}

}  // namespace

constinit const Operation kGetManyAttributesOperation{
    .operation_case = pb::SetRequest::kGetManyAttributes,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
