// Succeeds once every voter of the set has the changes that were committed before the request, so that no
// revival can lose them.
#include "server/operation_list.h"
#include "server/serving.h"

namespace shoal {
namespace {

constexpr Duration kReplicationTimeout = 1s;

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.gate.wait_until_runnable(call.request, true));
  const LeaderContext& context = leader.context;
  const std::uint64_t commit_index = context.log.get_commit_index();
  const MonotonicTime deadline = context.loop.now() + kReplicationTimeout;
  Backoff backoff(context.loop, 1ms, 200ms);
  while (context.log.get_fully_replicated_index() < commit_index) {
    if (context.loop.now() >= deadline) co_return ErrorCode::kWouldBlock;
    co_await backoff.wait();
  }
  co_return {};
}

}  // namespace

constinit const Operation kCheckReplicationOperation{
    .operation_case = pb::SetRequest::kCheckReplication,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .serve = serve_request,
};

}  // namespace shoal
