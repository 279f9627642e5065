#include "server/locks/lock_holder_poller.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "protocol/file_lock_rules.h"
#include "rpc/message_codec.h"
#include "state/namespace/file_locks.h"

namespace shoal {
namespace {

constexpr Duration kPollRepeatPeriod = 250ms;
// Longer than the interval between two renewals, from which a new leader learns a holder's connection.
constexpr Duration kHolderTimeout = kFileLockTimeout / 3;

}  // namespace

void LockHolderPoller::record_contact(std::uint64_t session_id, ConnectionId connection_id) {
  if (std::exchange(holders_[session_id], {.connection_id = connection_id}).connection_id != connection_id)
    wake_polls(session_id, std::nullopt);
}

void LockHolderPoller::wake_polls(std::uint64_t session_id, std::optional<InodeId> inode_id) {
  for (auto poll = polls_.lower_bound({session_id, 0});
       poll != polls_.end() && poll->first.first == session_id; ++poll) {
    if (!inode_id || poll->second->inode_id == inode_id) poll->second->holder_answered.notify_all();
  }
}

void LockHolderPoller::acknowledge_poll(std::uint64_t session_id,
                                        const pb::RecallAcknowledgement& acknowledgement) {
  const auto poll = polls_.extract({session_id, acknowledgement.recall_id()});
  if (!poll) return;
  holders_[session_id].unanswered_since.reset();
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
    Holder& holder = holders_[session_id];
    if (!holder.unanswered_since) holder.unanswered_since = loop.now();
    if (loop.now() >= std::min(deadline, *holder.unanswered_since + kHolderTimeout)) co_return;
    if (holder.connection_id != 0)
      transport_.push(holder.connection_id, Service::kClient, encode_message(recall));
    co_await poll.holder_answered.wait_for(kPollRepeatPeriod);
  } while (polls_.contains(poll_id) && find_holder(query) == session_id);
}

}  // namespace shoal
