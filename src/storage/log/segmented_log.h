// The log of one generation: group commit, the cache of recent entries, and reads of older ones.
// One frame is in flight at a time; the entries that arrive meanwhile form the next one.
#pragma once

#include <deque>

#include "storage/log/log_directory.h"
#include "storage/log/segment_allocator.h"

namespace shoal::storage {

class SegmentedLog {
 public:
  // `on_frame` is called when a frame has been added to the directory, before StorageCallbacks::on_durable.
  SegmentedLog(EngineContext& context, std::shared_ptr<SegmentFiles> files, std::uint64_t salt,
               LogDirectory directory, SegmentAllocator& allocator, const BufferedIndex& index,
               Callback on_frame);

  // Describes the durable entries.
  LogDirectory& get_directory() { return directory_; }

  // As in StorageEngine.
  [[nodiscard]] LogIndex get_last_index() const { return first_cached_index_ + cache_.size() - 1; }
  [[nodiscard]] std::optional<Term> get_term(LogIndex index) const;
  [[nodiscard]] std::uint64_t get_unsynced_bytes() const { return unsynced_bytes_; }
  [[nodiscard]] LogEntryPointer find_cached_entry(LogIndex index) const;
  void append(LogEntryPointer entry);
  void request_sync();
  void truncate_suffix(LogIndex first_removed_index);
  // The caller keeps the segments from being freed during the call.
  Task<Result<std::vector<LogEntryPointer>>> read_entries(LogIndex first_index, std::uint64_t max_bytes);

  // Call once per reclaim_interval. After an interval without a write, it appends an empty frame, which
  // proves to recovery that the previous frame was synced.
  void handle_tick();
  void evict_entries();
  // Writes no further frame.
  void stop() {
    is_stopped_ = true;
    writer_.cancel_all();
  }

 private:
  [[nodiscard]] bool has_pending_frame() const;
  Frame collect_frame();
  Task<> write_frames();
  Task<Result<Frame>> write_frame(Frame frame);
  Future<Status> start_write(const std::shared_ptr<Frame>& frame, std::uint64_t min_ballast_size);
  void finish_frame(Frame frame);
  Task<Status> load_run(LogIndex index);
  [[nodiscard]] LogEntryPointer find_loaded_entry(LogIndex index) const;

  EngineContext& context_;
  std::shared_ptr<SegmentFiles> files_;
  std::uint64_t salt_;
  LogDirectory directory_;
  SegmentAllocator& allocator_;
  const BufferedIndex& index_;
  Callback on_frame_;

  std::deque<LogEntryPointer> cache_;  // A suffix of the log that includes every entry that is not durable.
  LogIndex first_cached_index_;
  std::uint64_t cached_bytes_ = 0;
  std::uint64_t unsynced_bytes_ = 0;
  std::vector<LogEntryPointer> loaded_run_;  // The last run that was read from disk.
  std::uint64_t truncation_count_ = 0;

  LogIndex requested_index_ = 0;
  LogIndex first_truncated_index_ = 0;  // The lowest truncation since the frame in flight was collected.
  double mean_entry_count_ = 0;         // A moving average over the frames.
  bool is_empty_frame_requested_ = false;
  bool is_last_frame_empty_ = false;
  bool has_written_since_tick_ = false;
  bool is_stopped_ = false;
  std::shared_ptr<AlignedBuffer> frame_buffer_;
  TaskScope writer_;
};

}  // namespace shoal::storage
