// Returns when this set last changed the entries of a wide directory, for its home; see
// server/directories/directory_time_collector.h.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("timestamp", request.get_directory_time().timestamp(), request.clock());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::DirectoryTime& time = request.get_directory_time();
  reads.entry_range_lock = {.directory_id = time.directory_id(), .timestamp = time.timestamp()};
  reads.keys.push_back(make_key(Table::kDirectoryTime, time.directory_id()));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(*context.response.mutable_outcome()->mutable_decision(),
               get_last_share_change(context.state, request.get_directory_time().directory_id()));
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  pb::DirectoryTime& time = *call.request.mutable_get_directory_time();
  SHOAL_CO_TRY(co_await raise_clock(leader.context, time.timestamp()));
  // A present intent may belong to a call that has returned. Waiting for later ones could starve the read.
  time.set_timestamp(leader.context.state.get_clock());
  co_return co_await serve_read(leader, call);
}

}  // namespace

constinit const Operation kGetDirectoryTimeOperation{
    .operation_case = pb::SetRequest::kGetDirectoryTime,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
