// Chooses where the next log frame goes, and prepares the next segment in the background.
//
// A segment's size is a soft limit: frames extend the file until its successor is ready, so a commit never
// waits for a file to be created. A segment is written by one process only, in ascending offsets.
#pragma once

#include "storage/blob/blob_catalog.h"
#include "storage/engine_context.h"
#include "storage/log/log_fill.h"
#include "storage/log/segment_files.h"

namespace shoal::storage {

struct WritableSegment {
  SegmentId id = 0;
  std::shared_ptr<File> file;
  std::uint64_t size = 0;  // Preallocated.
};

// Blocks. On a full disk the result has less preallocated space than `size`.
Result<WritableSegment> create_log_segment(SegmentFiles& files, SegmentId segment_id, std::uint64_t size);

class SegmentAllocator {
 public:
  SegmentAllocator(EngineContext& context, std::shared_ptr<SegmentFiles> files, BlobCatalog& catalog,
                   WritableSegment first_segment);

  // Returns the position of the next frame in get_file(). Call finish_frame before the next call.
  SegmentPosition begin_frame();
  [[nodiscard]] const std::shared_ptr<File>& get_file() const { return active_.file; }
  // Describes the segment from that position on.
  [[nodiscard]] FillState get_fill_state() const;
  // Requires that the frame was written as get_fill_state() requires.
  void finish_frame(std::uint64_t frame_size);

  // Call once per reclaim_interval. While the load is low, replaces an oversized or mostly dead segment,
  // because only the space of earlier segments can be freed. Unless `can_free_earlier_segments`, that would
  // only waste the segment's unused end.
  void handle_tick(bool can_free_earlier_segments);
  // True if the log has had a high write rate in this interval or the previous one.
  [[nodiscard]] bool has_high_write_rate() const;
  // True if background work should yield to the log: always at a high write rate, mostly at a low one.
  [[nodiscard]] bool is_busy() const;
  // True if the log was not written in this interval or the previous one.
  [[nodiscard]] bool is_idle() const { return previous_interval_bytes_ + current_interval_bytes_ == 0; }
  // True if the next frame, even an empty one, would leave a segment that should be freed.
  [[nodiscard]] bool has_pending_replacement() const { return is_replacing_ && spare_.has_value(); }
  // True if garbage should be freed before a frame of `frame_size` bytes is written.
  [[nodiscard]] bool should_wait_for_space(std::uint64_t frame_size) const;

 private:
  [[nodiscard]] std::uint64_t get_preallocated_bytes() const {
    return active_.size - std::min(offset_, active_.size);
  }
  // The size of segments at a low write rate. It grows with the stored bytes, to bound the file count.
  [[nodiscard]] std::uint64_t get_base_size() const;
  [[nodiscard]] bool is_oversized(const WritableSegment& segment) const;
  [[nodiscard]] bool should_replace_active_segment() const;
  Task<> prepare_spare(std::uint64_t size);

  EngineContext& context_;
  std::shared_ptr<SegmentFiles> files_;
  BlobCatalog& catalog_;
  WritableSegment active_;
  std::uint64_t offset_ = 0;
  std::uint64_t fill_end_ = 0;          // In the active segment.
  std::uint64_t mean_frame_bytes_ = 0;  // A moving average.
  std::optional<WritableSegment> spare_;
  SegmentId next_segment_id_;
  bool is_replacing_ = false;
  std::uint64_t current_interval_bytes_ = 0;
  std::uint64_t previous_interval_bytes_ = 0;
  std::uint64_t tick_count_ = context_.loop.generate_random();  // Servers on one disk are out of phase.
  TaskScope preparation_;
};

}  // namespace shoal::storage
