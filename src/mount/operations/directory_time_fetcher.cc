#include "mount/operations/directory_time_fetcher.h"

namespace shoal {
namespace {

// A fetch that waits for a set must not add its timeout to that of the next one.
constexpr Duration kMaxQueueDelay = 20ms;

}  // namespace

Task<Result<Attributes>> DirectoryTimeFetcher::fetch_times(Attributes directory) {
  const Promise<Result<Attributes>> fetched(loop_);
  const bool is_idle = !next_waiters_.contains(directory.inode_id);
  next_waiters_[directory.inode_id].push_back(fetched);
  if (is_idle) tasks_.spawn(start_batches(std::move(directory)));
  co_return co_await fetched.get_future();
}

Task<> DirectoryTimeFetcher::start_batches(Attributes directory) {
  while (!next_waiters_.at(directory.inode_id).empty()) {
    const Promise<bool> may_continue(loop_);
    Timer timer(loop_);
    timer.start(kMaxQueueDelay, [may_continue] { may_continue.set_value(true); });
    tasks_.spawn(run_batch(directory, std::exchange(next_waiters_.at(directory.inode_id), {}), may_continue));
    co_await may_continue.get_future();
  }
  next_waiters_.erase(directory.inode_id);
}

Task<> DirectoryTimeFetcher::run_batch(Attributes directory, Waiters waiters, Promise<bool> finished) {
  const Result<Attributes> result = co_await fetch_(std::move(directory));
  for (const Promise<Result<Attributes>>& waiter : waiters) waiter.set_value(result);
  finished.set_value(true);
}

}  // namespace shoal
