// Changes an inode's permissions, owner, size or times.
#include "protocol/stripes.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

Status squash_root(pb::SetRequest& request) {
  const pb::SetAttributes& changes = request.set_attributes();
  if ((changes.has_uid() && changes.uid() == 0) || (changes.has_gid() && changes.gid() == 0)) {
    return Error{ErrorCode::kNotPermitted, "the client's credential cannot give a file to root"};
  }
  return {};
}

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.set_attributes().inode_id()); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  SHOAL_TRY(validate_file_size(request.set_attributes().size()));
  SHOAL_TRY(require(!request.set_attributes().has_mark_suspect() || request.recovery_version() != 0,
                    "mark_suspect needs a recovery_version"));
  return validate_acl_sizes(request.set_attributes());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::SetAttributes& changes = request.set_attributes();
  reads.locks.push_back({.key = make_inode_key(changes.inode_id()), .is_exclusive = true});
  reads.inode_access = {.inode_id = changes.inode_id(),
                        .uses_content = true,
                        .changes_attributes = true,
                        .changes_permissions = changes.has_permissions() || changes.has_uid() ||
                                               changes.has_gid() || changes.has_access_acl() ||
                                               changes.has_default_acl(),
                        .may_change_directory = true};
  if (changes.has_size() || changes.has_mark_suspect() || changes.accepts_content())
    reads.add_block_map(changes.inode_id());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  const pb::SetAttributes& changes = request.set_attributes();
  if (!changes.accepts_content() || context.state.command_version < 4)
    return set_attributes(context.state, changes, context.outcome);
  // The mark of an earlier release has not recorded that any block may lack its data.
  SHOAL_ASSIGN(const pb::Inode inode, get_inode(context.state, changes.inode_id()));
  pb::SetAttributes acceptance = changes;
  if (inode.attributes().is_suspect()) acceptance.mutable_mark_suspect();
  return set_attributes(context.state, acceptance, context.outcome);
}

void classify_space(const pb::SetRequest& request, const SpaceContext& context, SpaceCost& cost) {
  const pb::SetAttributes& changes = request.set_attributes();
  if (!changes.access_acl().empty() || !changes.default_acl().empty())
    return classify_as_new_data(request, context, cost);
  if (!changes.has_size()) return;
  const Result<pb::Inode> inode = get_inode(context.state, changes.inode_id());
  if (!inode) return;
  const std::uint64_t stored_size = get_stored_size(inode->attributes());
  cost.space_class = classify_shrinking(*inode, stored_size - std::min(stored_size, changes.size()));
}

// The truncation also proceeds after a timeout, because the append can be waiting for a page of its client.
Task<Status> serve_truncation(SetLeader& leader, LeaderCall& call) {
  const AppendTurns::Guard turn =
      co_await leader.append_turns.wait_for_turn(call.request.set_attributes().inode_id(), /*turn_id=*/0);
  co_return co_await serve_mutation(leader, call);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  return call.request.set_attributes().has_size() ? serve_truncation(leader, call)
                                                  : serve_mutation(leader, call);
}

}  // namespace

constinit const Operation kSetAttributesOperation{
    .operation_case = pb::SetRequest::kSetAttributes,
    .roles = kWriterRoles,
    .squash_root = squash_root,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
