// Returns when this set last changed the entries of a wide directory; see client/names/directory_times.cc.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/logical_clock.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

std::string make_time_key(const pb::SetRequest& request) {
  return make_key(Table::kDirectoryTime, request.get_directory_time().directory_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("timestamp", request.get_directory_time().timestamp(), request.clock());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::DirectoryTime& time = request.get_directory_time();
  reads.entry_range_lock = {.directory_id = time.directory_id(), .timestamp = time.timestamp()};
  reads.keys.push_back(make_time_key(request));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(const Timestamp timestamp, get_integer_record(context.state.store, make_time_key(request)));
  pb::Decision& change = *context.response.mutable_outcome()->mutable_decision();
  change.set_timestamp(timestamp);
  change.set_clock_offset(timestamp - to_file_time(context.state.get_counters(), timestamp));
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
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
