#include "server/locks/lock_holder_poller.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "protocol/file_lock_rules.h"
#include "state/namespace/file_locks.h"

namespace shoal {
namespace {

constexpr Duration kPollRepeatPeriod = 250ms;
// Longer than the interval between two renewals, which show the connection of an unannounced holder.
constexpr Duration kHolderTimeout = kFileLockTimeout / 3;

}  // namespace

void LockHolderPoller::wake_polls(std::uint64_t session_id, InodeId inode_id) {
  for (auto poll = polls_.lower_bound({session_id, 0});
       poll != polls_.end() && poll->first.first == session_id; ++poll) {
    if (poll->second->inode_id == inode_id) poll->second->holder_answered.notify_all();
  }
}

void LockHolderPoller::acknowledge_poll(std::uint64_t session_id,
                                        const pb::RecallAcknowledgement& acknowledgement) {
  const auto poll = polls_.extract({session_id, acknowledgement.recall_id()});
  if (!poll) return;
  record_contact(session_id);
  poll.mapped()->holder_answered.notify_all();
}

std::uint64_t LockHolderPoller::find_holder(const pb::FindLockConflict& query) {
  if (!context_.state.owns(get_slot(query.inode_id()))) return 0;
  std::uint64_t holder_id = 0;
  // The query's own read reports an error.
  const auto conflict =
      find_lock_conflict(context_.state, query.inode_id(), query.session_id(), query.lock(), &holder_id);
  return conflict && conflict->value_or(pb::FileLock()).is_released_asynchronously() ? holder_id : 0;
}

Task<> LockHolderPoller::wait_for_releases(const pb::FindLockConflict& query) {
  for (std::set<std::uint64_t> polled_ids;;) {
    const std::uint64_t session_id = find_holder(query);
    if (session_id == 0 || !polled_ids.insert(session_id).second) co_return;
    co_await poll_holder(query, session_id);
  }
}

Task<> LockHolderPoller::poll_holder(const pb::FindLockConflict& query, std::uint64_t session_id) {
  EventLoop& loop = context_.loop;
  const std::pair poll_id(session_id, loop.generate_random());
  Poll poll{query.inode_id(), Notifier(loop)};
  polls_[poll_id] = &poll;
  const absl::Cleanup remove_poll = [&] { polls_.erase(poll_id); };
  pb::Recall recall;
  recall.set_session_id(session_id);
  recall.set_inode_id(query.inode_id());
  recall.set_slot(get_slot(query.inode_id()));
  recall.set_polls_locks(true);
  recall.mutable_acknowledgement()->set_recall_id(poll_id.second);
  // A holder that renews without acknowledging must not block the query forever.
  const MonotonicTime deadline = loop.now() + kFileLockTimeout;
  do {
    if (unanswered_times_.find(session_id) == nullptr) unanswered_times_[session_id] = loop.now();
    if (loop.now() >= std::min(deadline, unanswered_times_[session_id] + kHolderTimeout)) co_return;
    connections_.push_recall(recall);
    co_await poll.holder_answered.wait_for(kPollRepeatPeriod);
  } while (polls_.contains(poll_id) && find_holder(query) == session_id);
}

}  // namespace shoal
