// Finds out when a thread has applied a reply that moves a dentry. It does that when it resumes, which can be
// arbitrarily late.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <memory>
#include <optional>

#include "base/runtime/event_loop.h"

namespace shoal {

struct EntryReply {
  pid_t thread_id = 0;
  MonotonicTime sent_at;
  bool is_applied = false;
  // vfs_rename can sleep before d_move, while it prunes the replaced directory or detaches its mounts.
  bool is_rename = false;
  std::optional<Duration> first_cpu_time;  // The thread's, at the first poll.
};

class EntryReplies {
 public:
  explicit EntryReplies(EventLoop& loop) : loop_(loop) {}

  // The caller must poll the result until it has been applied.
  std::shared_ptr<EntryReply> add_reply(pid_t thread_id);
  // Call it for a synchronous request of the thread.
  void confirm_reply(pid_t thread_id);

  // Reads /proc for an unconfirmed reply. Returns true if it has been applied.
  bool poll_reply(EntryReply& reply);

 private:
  [[nodiscard]] bool has_resumed(EntryReply& reply) const;

  EventLoop& loop_;
  absl::flat_hash_map<pid_t, std::shared_ptr<EntryReply>> unconfirmed_replies_;
};

}  // namespace shoal
