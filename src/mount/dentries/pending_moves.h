// Tracks the replies on which the kernel moves a directory's dentry to another parent: those to a RENAME, and
// to a LOOKUP that returns an existing node. The calling thread moves the dentry when it resumes, which can
// be arbitrarily late. Until then ".." leads to the old parent.
#pragma once

#include "base/runtime/task.h"
#include "mount/dentries/entry_replies.h"
#include "mount/dentries/node_table.h"

namespace shoal {

class PendingMoves {
 public:
  explicit PendingMoves(EventLoop& loop) : loop_(loop), replies_(loop) {}

  // Call it just before the reply to `thread_id` that moves `node_id` into `parent`.
  void record_reply(NodeId node_id, NodeId parent, pid_t thread_id, bool is_rename = false);
  // A synchronous request shows that its thread has applied its earlier replies.
  void record_request(pid_t thread_id) { replies_.confirm_reply(thread_id); }
  // For an own thread's lookup that began after `start_time` and has found the dentry in `parent`.
  void record_own_lookup(NodeId node_id, NodeId parent, MonotonicTime start_time);

  // Reads /proc if the node has a recorded reply.
  bool has_pending_move(NodeId node_id);
  // Waits for the earlier replies whose threads /proc shows as runnable, so it cannot deadlock.
  Task<> wait_for_runnable_threads(NodeId node_id);
  // Waits at most `timeout` until has_pending_move is false.
  Task<> wait_for_all_threads(NodeId node_id, Duration timeout);
  // Start it just before the reply to the thread's RENAME. Ends when the thread has applied that reply.
  Task<> wait_for_rename_reply(pid_t thread_id);

 private:
  struct Reply {
    NodeId parent = 0;
    std::shared_ptr<EntryReply> state;
  };

  // Returns true if the kernel has applied `reply`.
  bool poll_reply(const Reply& reply);
  void remove_applied_replies();

  EventLoop& loop_;
  EntryReplies replies_;
  absl::flat_hash_map<NodeId, std::vector<Reply>> replies_by_node_;
  MonotonicTime next_removal_time_;
};

}  // namespace shoal
