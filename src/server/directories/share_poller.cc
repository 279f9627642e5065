#include "server/directories/share_poller.h"

#include "protocol/protocol_limits.h"
#include "routing/share_holders.h"

namespace shoal {

Slot SharePoller::get_collector_slot(InodeId directory_id) {
  return static_cast<Slot>(hash_name(directory_id, "") % kCollectorCount * (kSlotCount / kCollectorCount));
}

Task<Result<pb::SetResponse>> SharePoller::poll_shares(pb::DirectoryTime time) {
  const Promise<Result<pb::SetResponse>> result(context_.loop);
  waiters_[time.directory_id()].push_back(result);
  min_clock_ = std::max(min_clock_, time.timestamp());
  if (!std::exchange(is_scheduling_, true)) tasks_.spawn(run_polls());
  co_return co_await result.get_future();
}

// A poll that waits for an intent of one directory does not delay the next.
Task<> SharePoller::run_polls() {
  while (!waiters_.empty()) {
    const MonotonicTime now = context_.loop.now();
    const MonotonicTime start_time = std::max(budget_time_, now - kPollInterval);
    budget_time_ = start_time + kPollInterval;
    co_await sleep_for(context_.loop, std::max<Duration>(start_time - now, 0s));
    while (!waiters_.empty()) {
      std::vector<std::pair<InodeId, Waiters>> directories;
      while (!waiters_.empty() && std::ssize(directories) < kMaxBatchItemCount) {
        auto node = waiters_.extract(waiters_.begin());
        directories.emplace_back(node.key(), std::move(node.mapped()));
      }
      tasks_.spawn(run_poll(std::move(directories), min_clock_));
    }
  }
  is_scheduling_ = false;
}

Task<> SharePoller::run_poll(std::vector<std::pair<InodeId, Waiters>> directories, Timestamp min_clock) {
  context_.router.observe_clock(min_clock);
  pb::SetRequest request;
  request.mutable_poll_shares()->set_min_clock(min_clock);
  for (const auto& [directory_id, waiters] : directories)
    request.mutable_poll_shares()->add_directory_ids(directory_id);
  const Result<std::vector<SetReply>> replies =
      co_await call_share_holders(context_.router, std::move(request));
  const auto collect_change = [&](int index) -> Result<pb::SetResponse> {
    if (!replies) return Error{ErrorCode::kUnavailable, replies.error().message};
    pb::SetResponse response;
    pb::Decision& last_change = *response.mutable_outcome()->mutable_decision();
    response.set_min_share_clock(UINT64_MAX);
    for (const SetReply& reply : *replies) {
      if (index >= reply.response.share_changes_size()) return ErrorCode::kUnavailable;
      const pb::Decision& change = reply.response.share_changes(index);
      if (change.timestamp() > last_change.timestamp()) last_change = change;
      response.set_min_share_clock(std::min(response.min_share_clock(), reply.response.clock()));
    }
    return response;
  };
  for (int index = 0; index < std::ssize(directories); ++index) {
    const Result<pb::SetResponse> response = collect_change(index);
    for (const Promise<Result<pb::SetResponse>>& waiter : directories[index].second)
      waiter.set_value(response);
  }
}

}  // namespace shoal
