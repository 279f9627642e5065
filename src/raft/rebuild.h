// Replaces this replica's state with a checkpoint that it pulls from a peer.
//
// A checkpoint holds only committed state, so a transfer outlives changes of leader. It resumes from its
// cursor after a lost connection, and starts again if either process restarts.
#pragma once

#include "raft/messenger.h"

namespace shoal::raft {

class Rebuild {
 public:
  explicit Rebuild(Node& node) : node_(node) {}

  // Has no effect while a rebuild runs, or if the order's entry is already committed here.
  void start(const wire::RebuildOrder& order);

  [[nodiscard]] bool is_running() const { return !task_.empty(); }
  // The log must not change while this is true.
  [[nodiscard]] bool is_installing() const { return is_installing_; }
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  Task<> run(pb::RaftMember source, LogIndex min_index);
  void notify_leader();
  Task<Status> transfer(pb::RaftMember source, LogIndex min_index);
  Task<Result<Packet>> fetch_batch(const pb::RaftMember& source, wire::CheckpointRequest request);
  Task<Status> install(CheckpointInstaller& installer, AppliedPosition position);
  Task<> discard_state(LogIndex min_index);
  Task<Status> replace_state(CheckpointInstaller& installer, AppliedPosition position);

  Node& node_;
  bool is_installing_ = false;
  int failure_count_ = 0;
  std::uint64_t received_bytes_ = 0;
  TaskScope task_;
};

}  // namespace shoal::raft
