// Returns the record and the current usage of a project.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/projects/project_records.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.get_project()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.locks.push_back({.key = make_inode_key(request.get_project()), .is_exclusive = false});
  reads.keys.push_back(make_project_key(request.get_project()));
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  co_await leader.project_home.poll_sets(/*max_age=*/0s);
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  SHOAL_CO_ASSIGN(*call.reply.response.add_project_statuses(),
                  leader.project_home.get_status(call.request.get_project()));
  co_return {};
}

}  // namespace

constinit const Operation kGetProjectOperation{
    .operation_case = pb::SetRequest::kGetProject,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .serve = serve_request,
};

}  // namespace shoal
