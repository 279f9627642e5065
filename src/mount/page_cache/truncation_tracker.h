// The truncations that the kernel has not finished yet. During one, Linux 7.3 ignores the size in a GETATTR
// reply and gives stat the size from before it, so the reply must wait (journal/mount.md).
// The kernel runs one truncation of a node at a time, and finishes it when the caller runs after the reply.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <optional>

#include "base/runtime/async.h"
#include "mount/dentries/node_table.h"

namespace shoal {

class TruncationTracker {
 public:
  // A caller that stays runnable for this long after the reply is taken to have run.
  static constexpr Duration kResumeTimeout = 50ms;

  explicit TruncationTracker(EventLoop& loop) : loop_(loop) {}

  void record_request(NodeId node_id, pid_t thread_id);
  void record_reply(NodeId node_id);
  // Waits for the present truncation of `node_id` by another thread. Returns false if there was none.
  Task<bool> wait_for_truncation(NodeId node_id, pid_t thread_id);

 private:
  struct Truncation {
    std::uint64_t sequence = 0;
    pid_t thread_id = 0;
    std::optional<MonotonicTime> replied_at;
  };

  [[nodiscard]] bool is_expired(const Truncation& truncation) const;

  EventLoop& loop_;
  std::uint64_t last_sequence_ = 0;
  absl::flat_hash_map<NodeId, Truncation> truncations_;
};

}  // namespace shoal
