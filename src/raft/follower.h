// Accepts the entries and heartbeats of the current term's leader. Only acknowledgements wait for the disk.
#pragma once

#include "raft/latency_meter.h"
#include "raft/messenger.h"

namespace shoal::raft {

class Follower {
 public:
  explicit Follower(Node& node) : node_(node) {}

  // Forgets how far the log equals the leader's: in a new term, and after a rebuild.
  void reset() { stream_ = {}; }

  void handle_append(Packet packet, ReplyPath path);
  void handle_heartbeat(const wire::Heartbeat& heartbeat, ReplyPath path);
  void handle_durable();

 private:
  struct Stream {
    MemberId leader_id = 0;
    ConnectionId connection_id = 0;
    LogIndex received_index = 0;
    LogIndex acknowledged_index = 0;
    LogIndex leader_commit_index = 0;
    std::uint64_t batch_bytes = 0;  // Appended since the commit index was last passed to the applier.
    std::optional<LogIndex> rejoin_index;
    LatencyMeter write_latency;
  };

  void reject_append(const wire::Append& append, ReplyPath path);
  // Returns false if one of them conflicts with a committed entry.
  bool append_entries(std::vector<LogEntryPointer> entries);
  void acknowledge(ReplyPath path);
  void advance_commit_index(LogIndex leader_commit_index);
  void check_rejoin();
  [[nodiscard]] LogIndex get_matched_durable_index() const;

  Node& node_;
  Stream stream_;
};

}  // namespace shoal::raft
