// Decides how far this replica's disk can be relied on after a start, and keeps its peers' high-water marks.
//
// Any start may be from an old copy of the disk. It is treated as one unless the host mark proves otherwise,
// until a leader has caught the replica up, it has won an election, or an administrator has confirmed it.
//
// Invariants:
// - A host mark with an epoch covers every entry and vote that the member has acknowledged in that epoch.
// - A start without proof begins a greater epoch, and counts only once a majority of the other members has
//   saved that epoch. They thereby refute a host mark that was left behind on another host or path.
// - A replica publishes the rest of its high-water mark only once it has rejoined, so every such mark of its
//   own that it receives earlier describes an earlier start. These marks lag: they refute and never prove.
// - A replica that has rejoined, and is behind a mark of its own, was restored with its memory and diverges.
// - Until it has rejoined, a replica durably bounds the acknowledged entries that its log may have lost.
#pragma once

#include "base/runtime/event_loop.h"
#include "base/runtime/task_scope.h"
#include "raft/host_mark.h"
#include "raft/membership.h"

namespace shoal::raft {

class Node;
using Marks = google::protobuf::RepeatedPtrField<pb::HighWaterMark>;

class Rejoin {
 public:
  explicit Rejoin(Node& node);

  // Counts this start in the metadata, and checks the host mark and the engine's recovery report.
  void start();
  // Sets the host mark to the durable state. Call it before that state is acknowledged or counted, and after
  // a truncation of the log.
  void update_host_mark();
  // Takes an administrator's consent as proof, also against an invalid last frame. Fails with kNotPermitted
  // if the disk is known to have lost data.
  Status confirm_disk();
  // Lets a unanimous election drop an invalid last frame, until the next start. It proves nothing.
  void accept_torn_frame();
  // True if this member's vote relies on one of those two consents.
  [[nodiscard]] bool has_consent() const;
  // Requires that the log holds the first entry of the current leader, which records an election that relied
  // on the confirmation.
  void end_confirmation();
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
  // Whether this replica may have acknowledged entries after `position` that it no longer holds.
  [[nodiscard]] wire::LogLoss get_loss_after(LogPosition position) const;
  // True if a member's high-water mark names a committed entry after the end of the log, unless a revival has
  // accepted that loss.
  [[nodiscard]] bool lacks_committed_entries() const;
  // The greatest term that a received mark of this replica names.
  [[nodiscard]] Term get_marked_term() const { return received_own_mark_.term(); }

  // Only the member id and the epoch while rejoining.
  [[nodiscard]] pb::HighWaterMark get_own_mark() const;
  void export_marks(Marks& marks) const;
  void add_mark(const pb::HighWaterMark& mark);
  void add_marks(const Marks& marks);
  // As add_mark, for a mark from the configuration store.
  void add_store_mark(const pb::HighWaterMark& mark);

 private:
  Task<> save_and_finish();
  [[nodiscard]] bool is_on_disk(const HostMark& mark) const;
  void record_lost_log_end(const HostMark& mark);
  void record_torn_frame(LogIndex last_index);
  void accept_proof();
  void withdraw_proof();
  void begin_epoch_after(std::uint64_t epoch);
  [[nodiscard]] bool is_log_refuted_by(const pb::HighWaterMark& own_mark) const;
  [[nodiscard]] bool is_leader_refuted_by(const pb::HighWaterMark& peer_mark) const;
  void mark_restored(LogPosition marked_position);
  void check_own_mark(const pb::HighWaterMark& mark);
  void merge_peer_mark(const pb::HighWaterMark& mark);
  void record_rollback(std::string_view evidence);
  void save_marks();

  Node& node_;
  std::uint64_t incarnation_ = 0;
  bool is_rejoining_ = true;
  bool is_torn_frame_accepted_ = false;
  bool has_proof_ = false;                   // True once rejoined.
  std::uint64_t confirmation_sequence_ = 0;  // Of the metadata record that has the confirmation.
  Term start_term_ = 0;
  Term rejoin_term_ = 0;
  LogPosition rejoin_position_;
  std::optional<LogPosition> echoed_position_;  // See HighWaterMark.echoed_term.
  LogIndex start_last_index_ = 0;
  pb::HighWaterMark received_own_mark_;
  bool has_unsaved_marks_ = false;
  Timer save_timer_;
  TaskScope finishing_;
};

// Exceeds the terms that a restored disk has forgotten. Those may include the skip of an earlier
// confirmation, so the count grows with the wall clock, faster than elections raise a term.
Term compute_skipped_term_count(const EventLoop& loop);

}  // namespace shoal::raft
