// Tells the leader which unlinked files the sender no longer has open.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  leader.file_uses.record_report(call.connection_id, call.request);
  leader.closed_files.record_closed_files(call.request.report_closed_files());
  co_return {};
}

}  // namespace

constinit const Operation kReportClosedFilesOperation{
    .operation_case = pb::SetRequest::kReportClosedFiles,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .serve = serve_request,
};

}  // namespace shoal
