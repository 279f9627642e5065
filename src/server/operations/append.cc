// Appends the payload to a file, or grants a data epoch for a longer append.
#include "protocol/time_changes.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

Task<> propose_append(SetLeader& leader, LeaderCall& call, Urgency /*urgency*/) {
  return leader.appends.propose_append(call.request, std::move(call.payloads), call.reply.response);
}

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.append().inode_id()); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const std::uint64_t length = request.append().length();
  SHOAL_TRY(validate_file_size(length));
  SHOAL_TRY(require(length != 0, "an append has length=0"));
  if (const pb::Append& append = request.append(); append.has_time_changes()) {
    SHOAL_TRY(require(
        append.time_changes().inode_id() == append.inode_id() && changes_only_times(append.time_changes()),
        "time_changes may change only the times of inode_id={}", append.inode_id()));
  }
  return validate_limit("length", length, kMaxReservedBytes);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.inode_access = {
      .inode_id = request.append().inode_id(), .uses_content = true, .changes_attributes = true};
  reads.add_block_map(request.append().inode_id());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  if (context.command.has_staged_append()) {
    return publish_append(context.state, request.append(), context.command.staged_append(),
                          context.payload_size, context.outcome);
  }
  SHOAL_TRY(append_to_file(context.state, request.append(), context.payload_size, context.outcome));
  if (!request.append().has_time_changes()) return {};
  const Status status = set_attributes(context.state, request.append().time_changes(), context.outcome);
  return status.code() == ErrorCode::kConflict ? Status() : status;
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::Append& append = call.request.append();
  const AppendTurns::Guard turn =
      co_await leader.append_turns.wait_for_turn(append.inode_id(), append.turn_id());
  if (turn) co_return co_await run_mutation(leader, call, propose_append, Urgency::kImmediate);
  co_await leader.appends.defer_request(call.request, call.reply.response);
  co_return {};
}

}  // namespace

constinit const Operation kAppendOperation{
    .operation_case = pb::SetRequest::kAppend,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .size_class = SizeClass::kContent,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_as_new_data,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
