// Applies the committed entries in order, in batches that leave the event loop time for heartbeats. Only a
// leader applies a command that its own disk has not synced; the followers that have synced it are then a
// majority.
#pragma once

#include "base/runtime/task_scope.h"
#include "raft/entries.h"
#include "raft/write_checksums.h"

namespace shoal::raft {

class Node;

class Applier {
 public:
  explicit Applier(Node& node);

  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] LogIndex get_applied_index() const;
  [[nodiscard]] WriteChecksums& get_checksums() { return checksums_; }

  // Has no effect on the commit index if `index` is not greater. Applies what has become applicable.
  void advance_commit_index(LogIndex index);
  void apply_entries();

  // Nothing is applied between these calls, while the engine's state is replaced. The applier starts paused.
  void pause();
  void resume();

 private:
  [[nodiscard]] bool has_applicable_entry() const;
  [[nodiscard]] bool should_replicate_first() const;
  // Returns false if an applicable entry remains.
  bool apply_cached_entries();
  void apply_entry(const LogEntry& entry);
  Task<> apply_after_replication();
  Task<> continue_later();

  Node& node_;
  LogIndex commit_index_ = 0;
  bool is_paused_ = true;
  std::vector<std::uint32_t> payload_sizes_;
  WriteChecksums checksums_;
  TaskScope continuation_;
};

}  // namespace shoal::raft
