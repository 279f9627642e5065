#include "server/migration/full_replication.h"

namespace shoal {

Task<Status> ReplicationChecker::wait_for_all_voters(CheckId check_id) {
  constexpr Duration kReplicationTimeout = 1s;
  if (commit_indexes_.find(check_id) == nullptr) commit_indexes_[check_id] = context_.log.get_commit_index();
  const std::uint64_t commit_index = commit_indexes_[check_id];
  const MonotonicTime deadline = context_.loop.now() + kReplicationTimeout;
  Backoff backoff(context_.loop, 1ms, 200ms);
  while (context_.log.get_fully_replicated_index() < commit_index) {
    if (context_.loop.now() >= deadline) {
      co_return make_error(ErrorCode::kWouldBlock,
                           "a member of set {} lacks committed changes. Restart or replace it",
                           context_.state.get_set_id());
    }
    co_await backoff.wait();
  }
  co_return {};
}

}  // namespace shoal
