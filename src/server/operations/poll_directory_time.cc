// Returns when this set last changed the entries of a wide directory, for the directory's home.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.keys.push_back(make_key(Table::kDirectoryTime, request.poll_directory_time()));
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  SHOAL_CO_ASSIGN(*call.reply.response.mutable_directory_time(),
                  leader.directory_times.answer_poll(call.request.poll_directory_time()));
  co_return {};
}

}  // namespace

constinit const Operation kPollDirectoryTimeOperation{
    .operation_case = pb::SetRequest::kPollDirectoryTime,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .add_reads = add_reads,
    .serve = serve_request,
};

}  // namespace shoal
