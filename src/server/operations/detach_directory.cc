// Confirms for a wide directory's removal that the slots hold none of its entries.
#include "routing/reachability.h"
#include "server/service/confirmed_absence.h"
#include "server/service/operation_list.h"
#include "state/namespace/records.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.entry_range_lock = {.directory_id = request.detach_directory()};
  reads.keys.push_back(make_key(Table::kDirectoryTime, request.detach_directory()));
  reads.add_prefix(make_key(Table::kWideEntry, request.detach_directory()));
}

Result<Timestamp> get_last_change(SetState& state, InodeId directory_id) {
  return get_integer_record(state.store, make_key(Table::kDirectoryTime, directory_id));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SHOAL_ASSIGN(const Timestamp timestamp, get_last_change(context.state, request.detach_directory()));
  if (request.has_reported_timestamp() && timestamp > request.reported_timestamp()) {
    SHOAL_ASSIGN(const bool has_entries,
                 has_wide_entries(context.state, request.detach_directory(), SlotSet(request.slots())));
    return has_entries ? ErrorCode::kNotEmpty : ErrorCode::kConflict;
  }
  return detach_directory(context.state, request.detach_directory(), SlotSet(request.slots()));
}

// The removal may yet fail, so the home gets the time of this set's last change before its record is removed.
Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const InodeId directory_id = call.request.detach_directory();
  SHOAL_CO_ASSIGN(const Timestamp timestamp, get_last_change(leader.context.state, directory_id));
  if (timestamp != 0) {
    pb::SetRequest report;
    report.set_clock(timestamp);
    pb::DirectoryTime& time = *report.mutable_touch_directories()->add_times();
    time.set_directory_id(directory_id);
    time.set_timestamp(timestamp);
    Router& router = leader.context.router;
    const SlotSet home_slots(Interval{get_slot(directory_id), get_slot(directory_id) + 1});
    const Status status =
        co_await run_while_reachable(router, home_slots, router.call_owners(home_slots, report));
    if (!status) co_return ErrorCode::kUnavailable;
  }
  call.request.set_reported_timestamp(timestamp);
  co_return co_await serve_confirmed_proposal(leader, call);
}

}  // namespace

constinit const Operation kDetachDirectoryOperation{
    .operation_case = pb::SetRequest::kDetachDirectory,
    .roles = kWriterRoles,
    .slot_scope = SlotScope::kSlotList,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
