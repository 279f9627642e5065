// Decides how far this replica's disk can be relied on after a start, and keeps its peers' high-water marks.
//
// Any start may be from an old copy of the disk, so every start is treated as one until a leader has caught
// the replica up or the replica has won an election. A replica publishes its own mark only after that, so
// every mark of its own that it receives while rejoining describes an earlier start.
#pragma once

#include "raft/membership.h"
#include "runtime/event_loop.h"
#include "runtime/task_scope.h"

namespace shoal::raft {

class Node;
using Marks = google::protobuf::RepeatedPtrField<pb::HighWaterMark>;

class Rejoin {
 public:
  explicit Rejoin(Node& node);

  // Counts this start in the metadata, and checks the engine's recovery report.
  void start();
  // Saves the end of the log, which is about to be discarded. The log must not change meanwhile.
  Task<> save_voting_position();
  // Makes leaders forget what this replica has acknowledged. Its votes still count.
  void renew_incarnation();
  // Requires that the log holds every committed entry, and that the term is at least any voted in.
  void finish();

  [[nodiscard]] std::uint64_t get_incarnation() const { return incarnation_; }
  [[nodiscard]] bool is_rejoining() const { return is_rejoining_; }
  [[nodiscard]] wire::RejoinState get_state() const;
  // The end of the log, or of a discarded log that was more recent. No candidate below it gets this
  // replica's vote, not even the replica itself.
  [[nodiscard]] LogPosition get_voting_position() const;

  // All zero while rejoining.
  [[nodiscard]] pb::HighWaterMark get_own_mark() const;
  void export_marks(Marks& marks) const;
  void add_mark(const pb::HighWaterMark& mark);
  void add_marks(const Marks& marks);

 private:
  Task<> save_and_finish();
  void check_own_mark(const pb::HighWaterMark& mark);
  void merge_peer_mark(const pb::HighWaterMark& mark);
  void record_rollback(std::string_view evidence);
  void save_marks();

  Node& node_;
  std::uint64_t incarnation_ = 0;
  bool is_rejoining_ = true;
  MonotonicTime start_time_;
  Term start_term_ = 0;
  LogIndex start_last_index_ = 0;
  bool has_unsaved_marks_ = false;
  Timer save_timer_;
  TaskScope finishing_;
};

}  // namespace shoal::raft
