// Finds out when the kernel has started the timeouts of dentries.
//
// The calling thread starts a timeout when it resumes after the reply, which can be arbitrarily late. Until
// then, expiring the dentry has no lasting effect. The thread must not sleep between those two steps.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <memory>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"

namespace shoal {

// Returns by how much the kernel's rounding to jiffies can extend a timeout.
Duration get_timeout_rounding();

struct EntryReply {
  pid_t thread_id = 0;
  Duration timeout{};
  MonotonicTime sent_at;
  bool is_applied = false;
  MonotonicTime expiry_time = MonotonicTime::max();  // An upper bound.
  std::optional<Duration> first_cpu_time;            // The thread's, at the first poll.
};

class EntryReplies {
 public:
  using ReplyList = std::vector<std::shared_ptr<EntryReply>>;

  explicit EntryReplies(EventLoop& loop) : loop_(loop) {}

  // The caller must poll the result until it has expired. The thread must be visible in /proc.
  std::shared_ptr<EntryReply> add_reply(pid_t thread_id, Duration timeout);
  // For a reply to any thread that moves a dentry with at most `remaining_timeout`, and starts no timeout.
  std::shared_ptr<EntryReply> add_rename_reply(pid_t thread_id, Duration remaining_timeout);
  // Call it for a synchronous request of the thread.
  void confirm_reply(pid_t thread_id);

  void remove_expired(ReplyList& replies);
  // As remove_expired, after reading /proc for unconfirmed replies. Returns true if all have been applied.
  bool poll_replies(ReplyList& replies);

 private:
  [[nodiscard]] bool has_resumed(EntryReply& reply) const;

  EventLoop& loop_;
  absl::flat_hash_map<pid_t, std::shared_ptr<EntryReply>> unconfirmed_replies_;
};

}  // namespace shoal
