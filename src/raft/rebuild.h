// Replaces this replica's state with a checkpoint that it pulls from a peer.
//
// A checkpoint holds only committed state, so a transfer outlives changes of leader. It resumes from its
// cursor after a lost connection, and starts again if either process restarts.
#pragma once

#include <optional>

#include "base/runtime/async.h"
#include "raft/messenger.h"

namespace shoal::raft {

class Rebuild {
 public:
  explicit Rebuild(Node& node);

  // Has no effect if the order's entry is already committed here. A running rebuild only notes its sources.
  void start(const wire::RebuildOrder& order);

  [[nodiscard]] bool is_running() const { return !task_.empty(); }
  // The log must not change while this is true.
  [[nodiscard]] bool is_installing() const { return is_installing_; }
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }
  // Returns the last error of a rebuild that is still needed and has failed repeatedly, or an empty string.
  // The error is outdated once the running attempt has received more than the failed one.
  [[nodiscard]] std::string get_repeated_failure() const;

 private:
  Task<> run_attempts();
  Task<> run_attempt(pb::RaftMember source, LogIndex min_index);
  [[nodiscard]] bool is_source_listed(const pb::RaftMember& source) const;
  [[nodiscard]] bool should_wait_for_source(const pb::RaftMember& source, MonotonicTime silent_since) const;
  void notify_leader();
  Task<Status> transfer(pb::RaftMember source, LogIndex min_index);
  Task<Result<Packet>> fetch_batch(const pb::RaftMember& source, wire::CheckpointRequest request);
  Task<Status> install(CheckpointInstaller& installer, AppliedPosition position, bool has_verified_keys);
  void begin_installation();
  Task<bool> wait_for_other_copies();
  Task<> discard_state();
  Task<Status> replace_state(CheckpointInstaller& installer, AppliedPosition position);

  Node& node_;
  wire::RebuildOrder order_;  // The latest order.
  Notifier order_received_;
  MonotonicTime attempt_start_time_;
  std::optional<MonotonicTime> discard_deadline_;
  bool is_installing_ = false;
  int failure_count_ = 0;
  std::string last_failure_;
  std::uint64_t last_failure_bytes_ = 0;  // received_bytes_ of that attempt.
  std::uint64_t received_bytes_ = 0;
  TaskScope task_;
};

}  // namespace shoal::raft
