// Keeps a wide directory busy; see server/directories/share_change_reporter.h.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.report_share_change()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_inode(request.report_share_change());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  leader.share_leases.record_report(call.request.report_share_change(), call.reply.response);
  co_return {};
}

}  // namespace

constinit const Operation kReportShareChangeOperation{
    .operation_case = pb::SetRequest::kReportShareChange,
    .roles = kServerRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .serve = serve_request,
};

}  // namespace shoal
