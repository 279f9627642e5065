#include "storage/log/segment_allocator.h"

#include <algorithm>

#include "storage/aligned_buffer.h"
#include "storage/space/space_monitor.h"

namespace shoal::storage {
namespace {

// A frame within the fill needs one sync, and no extent update. Writing its blocks
// twice only pays while frames are small (journal/library-latency.md). They grow when the disk is saturated.
constexpr std::uint64_t kMaxSmallMeanFrameBytes = 32 * kKiB;
constexpr std::uint64_t kAveragedFrameCount = 16;

constexpr std::uint64_t kIntervalsPerSegment = 4;
constexpr std::uint64_t kStoredBytesPerBaseSize = 256;
// In units of min_segment_bytes per interval.
constexpr std::uint64_t kBusyRate = 4;
// Freeing space costs an index flush, and every few flushes rewrite a whole level of the index. Under a light
// load, only one in this many intervals may therefore free small amounts (journal/scale.md).
constexpr std::uint64_t kLightLoadReclaimPeriod = 30;
// In units of the base size.
constexpr std::uint64_t kMaxIdleSize = 4;

}  // namespace

Result<WritableSegment> create_log_segment(SegmentFiles& files, SegmentId segment_id, std::uint64_t size) {
  SHOAL_ASSIGN(std::shared_ptr<File> file, files.create_segment(segment_id));
  Status status = file->allocate(size);
  if (status.code() == ErrorCode::kNoSpace) {
    size = 0;
    status = file->truncate(0);
  }
  SHOAL_TRY(status);
  SHOAL_TRY(file->sync());
  return WritableSegment{segment_id, std::move(file), size};
}

SegmentAllocator::SegmentAllocator(EngineContext& context, std::shared_ptr<SegmentFiles> files,
                                   BlobCatalog& catalog, WritableSegment first_segment)
    : context_(context),
      files_(std::move(files)),
      catalog_(catalog),
      active_(std::move(first_segment)),
      next_segment_id_(active_.id + 1) {
  catalog_.modify_usage(active_.id).allocated_bytes = active_.size;
}

bool SegmentAllocator::is_oversized(const WritableSegment& segment) const {
  return segment.size > std::min(kMaxIdleSize * get_base_size(), get_max_segment_bytes(context_));
}

std::uint64_t SegmentAllocator::get_base_size() const {
  return std::clamp(context_.statistics.blob_bytes / kStoredBytesPerBaseSize,
                    context_.options.min_segment_bytes, get_max_segment_bytes(context_));
}

bool SegmentAllocator::has_high_write_rate() const {
  return std::max(previous_interval_bytes_, current_interval_bytes_) >=
         kBusyRate * context_.options.min_segment_bytes;
}

bool SegmentAllocator::is_busy() const {
  if (has_high_write_rate()) return true;
  return previous_interval_bytes_ > 0 && tick_count_ % kLightLoadReclaimPeriod != 0;
}

bool SegmentAllocator::should_wait_for_space(std::uint64_t frame_size) const {
  return frame_size > get_preallocated_bytes() &&
         should_free_garbage_first(context_, catalog_.get_totals(), frame_size - get_preallocated_bytes());
}

SegmentPosition SegmentAllocator::begin_frame() {
  if (spare_ && (is_replacing_ || offset_ >= std::max(active_.size, context_.options.min_segment_bytes))) {
    active_ = *std::exchange(spare_, std::nullopt);
    offset_ = 0;
    fill_end_ = 0;
    is_replacing_ = false;
  }
  return {active_.id, offset_};
}

FillState SegmentAllocator::get_fill_state() const {
  return {.filled_bytes = fill_end_ - offset_,
          .preallocated_bytes = get_preallocated_bytes(),
          .has_small_frames = mean_frame_bytes_ <= kMaxSmallMeanFrameBytes};
}

void SegmentAllocator::finish_frame(std::uint64_t frame_size) {
  fill_end_ = std::max(fill_end_, offset_ + get_fill_state().get_write_size(frame_size));
  offset_ += frame_size;
  mean_frame_bytes_ = (mean_frame_bytes_ * (kAveragedFrameCount - 1) + frame_size) / kAveragedFrameCount;
  current_interval_bytes_ += frame_size;
  if (offset_ > active_.size) catalog_.modify_usage(active_.id).allocated_bytes = offset_;
  if (!spare_ && preparation_.empty() &&
      offset_ >= std::max(active_.size, context_.options.min_segment_bytes) / 2) {
    const std::uint64_t rate_limit =
        kIntervalsPerSegment * std::max(current_interval_bytes_, previous_interval_bytes_);
    const std::uint64_t size = std::min(2 * std::max(active_.size, offset_), rate_limit);
    preparation_.spawn(prepare_spare(std::clamp(size, get_base_size(), get_max_segment_bytes(context_))));
  }
}

bool SegmentAllocator::should_replace_active_segment() const {
  if (is_oversized(active_) || (spare_ && is_oversized(*spare_))) return true;
  const std::uint64_t garbage_bytes = offset_ - catalog_.get_usage_table().at(active_.id).get_live_bytes();
  return garbage_bytes >= std::max(context_.options.min_segment_bytes / 2, offset_ / 4);
}

void SegmentAllocator::handle_tick(bool can_free_earlier_segments) {
  ++tick_count_;
  previous_interval_bytes_ = std::exchange(current_interval_bytes_, 0);
  if (!can_free_earlier_segments || (is_busy() && !is_short_of_space(context_)) || !preparation_.empty() ||
      !should_replace_active_segment())
    return;
  is_replacing_ = true;
  // An abandoned spare is deleted like any other segment, once the log has passed it.
  if (spare_ && is_oversized(*spare_)) spare_.reset();
  if (!spare_) preparation_.spawn(prepare_spare(get_base_size()));
}

Task<> SegmentAllocator::prepare_spare(std::uint64_t size) {
  size = align_up(size);
  const SegmentId segment_id = next_segment_id_++;
  Result<WritableSegment> segment = co_await context_.run_on_disk(
      DiskQueue::kBackground,
      [files = files_, segment_id, size] { return create_log_segment(*files, segment_id, size); });
  catalog_.modify_usage(segment_id).allocated_bytes = segment ? segment->size : 0;
  if (segment) {
    spare_ = *std::move(segment);
  } else if (segment.code() == ErrorCode::kNoSpace) {
    co_await sleep_for(context_.loop, context_.options.reclaim_interval);
  } else {
    context_.report_fatal_error(segment.error());
  }
}

}  // namespace shoal::storage
