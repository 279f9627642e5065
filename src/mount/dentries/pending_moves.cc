#include "mount/dentries/pending_moves.h"

#include <algorithm>
#include <functional>

#include "base/runtime/async.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kRemovalPeriod = 1s;

}  // namespace

void PendingMoves::record_reply(NodeId node_id, NodeId parent, pid_t thread_id, bool is_rename) {
  if (loop_.now() >= next_removal_time_) remove_applied_replies();
  replies_by_node_[node_id].push_back({parent, replies_.add_reply(thread_id)});
  replies_by_node_[node_id].back().state->is_rename = is_rename;
}

void PendingMoves::record_own_lookup(NodeId node_id, NodeId parent, MonotonicTime start_time) {
  const auto replies = replies_by_node_.find(node_id);
  if (replies == replies_by_node_.end()) return;
  std::erase_if(replies->second, [&](const Reply& reply) {
    if (reply.parent != parent || reply.state->sent_at >= start_time) return false;
    if (!reply.state->is_applied) replies_.confirm_reply(reply.state->thread_id);
    return true;
  });
}

bool PendingMoves::poll_reply(const Reply& reply) { return replies_.poll_reply(*reply.state); }

void PendingMoves::remove_applied_replies() {
  next_removal_time_ = loop_.now() + kRemovalPeriod;
  for (auto& [node_id, replies] : replies_by_node_)
    std::erase_if(replies, std::bind_front(&PendingMoves::poll_reply, this));
  absl::erase_if(replies_by_node_, [](const auto& item) { return item.second.empty(); });
}

bool PendingMoves::has_pending_move(NodeId node_id) {
  const auto replies = replies_by_node_.find(node_id);
  if (replies == replies_by_node_.end()) return false;
  std::erase_if(replies->second, std::bind_front(&PendingMoves::poll_reply, this));
  return !replies->second.empty();
}

Task<> PendingMoves::wait_for_runnable_threads(NodeId node_id) {
  if (!has_pending_move(node_id)) co_return;
  const std::vector<Reply> replies = replies_by_node_.at(node_id);
  Backoff backoff(loop_, 200us, 5ms);
  for (const Reply& reply : replies) {
    while (!poll_reply(reply) && is_runnable(reply.state->thread_id)) co_await backoff.wait();
  }
}

Task<> PendingMoves::wait_for_rename_reply(pid_t thread_id) {
  const std::shared_ptr<EntryReply> reply = replies_.add_reply(thread_id);
  reply->is_rename = true;
  Backoff backoff(loop_, 200us, 5ms);
  // Until the reply is sent, the thread sleeps as if it had applied it.
  co_await backoff.wait();
  while (!replies_.poll_reply(*reply)) co_await backoff.wait();
}

Task<> PendingMoves::wait_for_all_threads(NodeId node_id, Duration timeout) {
  const MonotonicTime deadline = loop_.now() + timeout;
  Backoff backoff(loop_, 200us, 5ms);
  while (has_pending_move(node_id) && loop_.now() < deadline) co_await backoff.wait();
}

}  // namespace shoal
