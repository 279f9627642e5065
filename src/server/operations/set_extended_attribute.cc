// Sets or removes one extended attribute.
#include "protocol/payload_checksum.h"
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

Status validate_fields(const pb::SetRequest& request, const ValidationContext& context) {
  return validate_limit("extended_attribute_size",
                        request.set_extended_attribute().ByteSizeLong() + context.get_payload_size(),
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

void classify_space(const pb::SetRequest& request, const SpaceContext& context, SpaceCost& cost) {
  const pb::SetExtendedAttribute& change = request.set_extended_attribute();
  if (change.has_value()) return classify_as_new_data(request, context, cost);
  const Result<pb::Inode> inode = get_inode(context.state, change.inode_id());
  if (!inode) return;
  const auto& attributes = inode->extended_attributes();
  const auto attribute = std::ranges::find(attributes, change.name(), &pb::ExtendedAttribute::name);
  if (attribute == attributes.end()) return;
  const std::size_t freed_size = attribute->ByteSizeLong();
  cost.record_bytes -= static_cast<std::int64_t>(freed_size);
  // Only a compaction of the whole index frees the attribute, and that may not fit.
  cost.space_class = SpaceClass::kPartialRemoval;
}

// A large value arrives as the payload, and is logged as a field.
Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (!call.payloads.empty()) {
    SHOAL_CO_TRY(verify_payload_checksum(call.request, call.payloads));
    call.request.mutable_set_extended_attribute()->set_value(std::string(call.payloads.front().view()));
    call.payloads.clear();
  }
  co_return co_await serve_mutation(leader, call);
}

}  // namespace

constinit const Operation kSetExtendedAttributeOperation{
    .operation_case = pb::SetRequest::kSetExtendedAttribute,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .size_class = SizeClass::kContent,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
