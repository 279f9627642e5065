// Returns a wide directory's attributes and its last change; see
// server/directories/directory_time_collector.h.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.get_exact_times()); }

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  SHOAL_CO_ASSIGN(call.reply.response,
                  co_await leader.directory_time_collector.collect_times(call.request.get_exact_times()));
  co_return {};
}

}  // namespace

constinit const Operation kGetExactTimesOperation{
    .operation_case = pb::SetRequest::kGetExactTimes,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .serve = serve_request,
};

}  // namespace shoal
