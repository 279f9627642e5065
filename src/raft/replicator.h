// Sends the leader's log to one member.
//
// Streaming: one-way Appends are pipelined within a byte window. Probing: after a rejection, a restart or a
// stall, empty Appends find where the logs agree. Rebuilding: the log no longer holds what the member needs.
#pragma once

#include <deque>

#include "raft/latency_meter.h"
#include "raft/messenger.h"

namespace shoal::raft {

class Replicator {
 public:
  Replicator(Node& node, pb::RaftMember member, LogIndex next_index);

  [[nodiscard]] const pb::RaftMember& get_member() const { return member_; }
  void set_member(const pb::RaftMember& member) { member_ = member; }
  // The member has synced the log up to here.
  [[nodiscard]] LogIndex get_match_index() const { return match_index_; }
  // The entry that the member's checkpoint must include, while it needs a rebuild.
  [[nodiscard]] std::optional<LogIndex> get_rebuild_index() const { return rebuild_index_; }
  // True from the order to rebuild until finish_recovery, which RebuildPacer calls.
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  void finish_recovery() { is_recovering_ = false; }
  // From the sending of entries until the member has acknowledged their sync.
  [[nodiscard]] LatencyMeter& get_write_latency() { return write_latency_; }
  // Returns the size of the entries that the member has acknowledged since the last call.
  std::uint64_t take_acknowledged_bytes() {
    return acknowledged_bytes_ - std::exchange(taken_bytes_, acknowledged_bytes_);
  }
  // Cumulative.
  [[nodiscard]] std::uint64_t get_acknowledged_bytes() const { return acknowledged_bytes_; }
  // True if entries were lost in transit, and the member has since answered heartbeats for 20 ticks without
  // receiving one. A slow link or disk delays entries, but loses none.
  [[nodiscard]] bool is_delivery_failing() const;

  // Sends the entries up to `last_index`, now or when the window allows.
  void send_entries(LogIndex last_index);
  // Forgets what the member holds: it has restarted or has been rebuilt.
  void restart();
  // Call once per heartbeat interval. Recovers from lost messages.
  void handle_tick(bool is_member_silent);
  void handle_accepted(const wire::AppendAccepted& accepted);
  void handle_rejected(const wire::AppendRejected& rejected);
  // Reports that the entries in transit may be lost.
  void record_loss();

 private:
  struct Batch {
    LogIndex last_index;
    std::uint64_t byte_count;
  };

  void send_batches();
  // Returns false if the next entry is neither in `read_entries` nor cached.
  bool send_batch(std::span<const LogEntryPointer> read_entries);
  Task<> read_and_send();
  void send_probe();
  // Orders a rebuild and returns nothing if the log no longer knows the entry before next_index_.
  std::optional<Packet> create_append();
  void order_rebuild(LogIndex min_index);
  void clear_window();
  [[nodiscard]] bool can_send() const;

  Node& node_;
  pb::RaftMember member_;
  LogIndex next_index_;
  LogIndex match_index_ = 0;
  LogIndex received_index_ = 0;               // The member holds the log up to here, synced or not.
  std::optional<int> tick_count_since_loss_;  // Reset when received_index_ advances.
  // Since the member was last silent or restarted. Until then, missing entries are a backlog and not a loss.
  bool has_accepted_append_ = false;
  LogIndex last_sendable_index_ = 0;
  bool is_probing_ = false;
  bool is_recovering_ = false;
  std::optional<LogIndex> rebuild_index_;
  std::deque<Batch> window_;
  std::uint64_t window_bytes_ = 0;
  int stalled_tick_count_ = 0;
  LatencyMeter write_latency_;
  std::uint64_t acknowledged_bytes_ = 0;
  std::uint64_t taken_bytes_ = 0;  // acknowledged_bytes_ at the last call of take_acknowledged_bytes.
  TaskScope log_read_;
};

}  // namespace shoal::raft
