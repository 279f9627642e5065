#include "mount/dentries/pending_moves.h"

#include <functional>

namespace shoal {

void PendingMoves::record_reply(NodeId node_id, const NodeLocation& destination, pid_t thread_id) {
  const std::shared_ptr<TrackedReply> reply =
      replies_.add_reply(thread_id, destination.parent, destination.name);
  replies_by_node_[node_id].push_back(reply);
  replies_.schedule_poll(reply);
}

void PendingMoves::record_own_lookup(NodeId node_id, const NodeLocation& location, MonotonicTime start_time) {
  const auto replies = replies_by_node_.find(node_id);
  if (replies == replies_by_node_.end()) return;
  std::erase_if(replies->second, [&](const std::shared_ptr<TrackedReply>& reply) {
    return reply->locked_id == location.parent && reply->name == location.name &&
           reply->recorded_at < start_time;
  });
}

bool PendingMoves::has_pending_move(NodeId node_id) {
  const auto replies = replies_by_node_.find(node_id);
  if (replies == replies_by_node_.end()) return false;
  std::erase_if(replies->second, std::bind_front(&ReplyTracker::poll_reply, &replies_));
  return !replies->second.empty();
}

Task<> PendingMoves::yield_to_threads(NodeId node_id) {
  if (!has_pending_move(node_id)) co_return;
  const Replies replies = replies_by_node_.at(node_id);
  for (const std::shared_ptr<TrackedReply>& reply : replies) co_await replies_.yield_to_thread(reply);
}

Task<bool> PendingMoves::wait_for_moves(NodeId node_id, Duration timeout, NodeId ignored_parent) {
  if (!has_pending_move(node_id)) co_return true;
  const Replies replies = replies_by_node_.at(node_id);
  for (const std::shared_ptr<TrackedReply>& reply : replies) {
    if (reply->locked_id == ignored_parent) continue;
    const bool is_applied = co_await replies_.wait_for_proof(reply, timeout);
    if (!is_applied) co_return false;
  }
  co_return true;
}

}  // namespace shoal
