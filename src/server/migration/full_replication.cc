#include "server/migration/full_replication.h"

namespace shoal {

Task<Status> wait_for_full_replication(const LeaderContext& context) {
  constexpr Duration kReplicationTimeout = 1s;
  const std::uint64_t commit_index = context.log.get_commit_index();
  const MonotonicTime deadline = context.loop.now() + kReplicationTimeout;
  Backoff backoff(context.loop, 1ms, 200ms);
  while (context.log.get_fully_replicated_index() < commit_index) {
    if (context.loop.now() >= deadline) {
      co_return make_error(ErrorCode::kWouldBlock,
                           "a member of set {} lacks committed changes. Restart or replace it",
                           context.state.get_set_id());
    }
    co_await backoff.wait();
  }
  co_return {};
}

}  // namespace shoal
