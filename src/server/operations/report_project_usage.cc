// Takes a set's usage of the projects whose home is here, and returns their records and the other sets'
// usage.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/projects/project_records.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_items(request, request.report_project_usage().rows(),
                        [](const pb::ProjectUsageRow& row) { return get_slot(row.project_id()); });
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const pb::ProjectUsageRow& row : request.report_project_usage().rows()) {
    // The creation of a root may be an intent.
    reads.locks.push_back({.key = make_inode_key(row.project_id()), .is_exclusive = false});
    reads.keys.push_back(make_project_key(row.project_id()));
  }
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::ProjectUsageReport& report = call.request.report_project_usage();
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  co_await leader.project_home.receive_report(report);
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  for (const pb::ProjectUsageRow& row : report.rows()) {
    SHOAL_CO_ASSIGN(*call.reply.response.add_project_statuses(),
                    leader.project_home.get_status(row.project_id(), report.set_id()));
  }
  co_return {};
}

}  // namespace

constinit const Operation kReportProjectUsageOperation{
    .operation_case = pb::SetRequest::kReportProjectUsage,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .serve = serve_request,
};

}  // namespace shoal
