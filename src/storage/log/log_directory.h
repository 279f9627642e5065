// The in-memory description of the durable log: the term and the position of each entry. Performs no I/O.
// Its size is proportional to the unapplied entries plus one record per run of about 256 KiB.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "proto/storage.pb.h"
#include "storage/log/log_frame.h"

namespace shoal::storage {

// Consecutive frames of one segment, which hold the entries [first_index, end_index).
struct LogRun {
  LogIndex first_index = 0;
  LogIndex end_index = 0;
  SegmentPosition position;
  std::uint64_t size = 0;
};

// Returns the recovery point of an empty log that follows entry `index` and starts in `segment_id`.
pb::RecoveryPoint make_empty_recovery_point(SegmentId segment_id, LogIndex index, Term term);

class LogDirectory {
 public:
  // Every entry before point.next_index counts as applied.
  explicit LogDirectory(const pb::RecoveryPoint& point);

  [[nodiscard]] LogIndex get_first_index() const {
    return runs_.empty() ? get_last_index() + 1 : runs_.front().first_index;
  }
  [[nodiscard]] LogIndex get_last_index() const { return applied_index_ + unapplied_entries_.size(); }
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  // The end of the last frame.
  [[nodiscard]] SegmentPosition get_end_position() const { return end_.position; }
  // Log segments before this one are needed neither by recovery nor by readers of the log.
  [[nodiscard]] SegmentId get_first_segment_id() const;
  [[nodiscard]] std::optional<Term> get_term(LogIndex index) const;
  // Requires first_index <= index <= last_index.
  [[nodiscard]] const LogRun& find_run(LogIndex index) const;
  // Recovery from the result yields this log, provided that the index holds the applied entries.
  [[nodiscard]] pb::RecoveryPoint get_recovery_point() const;

  // Call for each frame in order. The entries of a frame that starts after last_index + 1 are ignored:
  // they were truncated while it was being written.
  void add_frame(Frame frame);
  void truncate_suffix(LogIndex first_removed_index);
  // Advances the applied index by one, and returns the locations of that entry's payloads.
  std::vector<BlobLocation> pop_unapplied_entry();
  // Drops the applied entries of old segments: those before `retention_index`, and more of them while the
  // log exceeds `max_bytes`.
  void drop_prefix(LogIndex retention_index, std::uint64_t max_bytes);

 private:
  // A frame boundary, and the index of the first entry after it.
  struct Boundary {
    SegmentPosition position;
    LogIndex next_index = 0;
  };
  struct UnappliedEntry {
    std::vector<BlobLocation> locations;
    Boundary replay_start;  // Valid once the entry is applied.
  };

  void add_to_run(const FrameHeader& header);
  void skip_applied_frames();

  std::deque<LogRun> runs_;
  bool is_last_run_open_ = false;
  std::map<LogIndex, Term> term_starts_;  // Covers [first_index - 1, last_index].
  LogIndex applied_index_;
  std::deque<UnappliedEntry> unapplied_entries_;
  Boundary replay_start_;
  Boundary end_;
};

}  // namespace shoal::storage
