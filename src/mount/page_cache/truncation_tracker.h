// The unanswered truncations. During one, Linux 7.3 ignores the size in a GETATTR reply and gives stat the
// kernel's own, so the reply must wait (journal/mount.md). The kernel runs one truncation of a node at a
// time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/runtime/async.h"
#include "mount/dentries/node_table.h"

namespace shoal {

class TruncationTracker {
 public:
  explicit TruncationTracker(EventLoop& loop) : answered_(loop) {}

  void record_request(NodeId node_id) { sequences_[node_id] = ++last_sequence_; }
  void record_reply(NodeId node_id);
  // Waits for the reply to the present truncation of `node_id`. Returns false if there is none.
  Task<bool> wait_for_truncation(NodeId node_id);

 private:
  [[nodiscard]] std::uint64_t get_sequence(NodeId node_id) const;

  std::uint64_t last_sequence_ = 0;
  absl::flat_hash_map<NodeId, std::uint64_t> sequences_;
  Notifier answered_;
};

}  // namespace shoal
