// Tracks the replies on which the kernel moves a directory's dentry to another parent: those to a RENAME, and
// to a LOOKUP that returns an existing node. The calling thread moves the dentry when it resumes, which can
// be arbitrarily late. Until then ".." leads to the old parent.
#pragma once

#include "mount/dentries/reply_tracker.h"

namespace shoal {

class PendingMoves {
 public:
  explicit PendingMoves(ReplyTracker& replies) : replies_(replies) {}

  // Call it before the reply to `thread_id` that moves `node_id` to `destination`.
  void record_reply(NodeId node_id, const NodeLocation& destination, pid_t thread_id);
  // For an own thread's lookup that began after `start_time` and has found the dentry at `location`.
  void record_own_lookup(NodeId node_id, const NodeLocation& location, MonotonicTime start_time);
  void forget_node(NodeId node_id) { replies_by_node_.erase(node_id); }

  // Polls the node's recorded replies.
  bool has_pending_move(NodeId node_id);
  // See ReplyTracker::yield_to_thread.
  Task<> yield_to_threads(NodeId node_id);
  // Waits for the earlier replies, except those that move the node into `ignored_parent`. Returns false if
  // one has no proof within `timeout`.
  Task<bool> wait_for_moves(NodeId node_id, Duration timeout, NodeId ignored_parent = 0);

 private:
  using Replies = std::vector<std::shared_ptr<TrackedReply>>;

  ReplyTracker& replies_;
  absl::flat_hash_map<NodeId, Replies> replies_by_node_;
};

}  // namespace shoal
