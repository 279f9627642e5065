// Returns the space and the file count of the set or the volume.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  return leader.usage_reporter.report_usage(call.request.get_usage(), call.reply.response);
}

}  // namespace

constinit const Operation kGetUsageOperation{
    .operation_case = pb::SetRequest::kGetUsage,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .serve = serve_request,
};

}  // namespace shoal
