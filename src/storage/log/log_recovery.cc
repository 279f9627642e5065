#include "storage/log/log_recovery.h"

#include <algorithm>
#include <limits>
#include <map>

namespace shoal::storage {
namespace {

constexpr std::uint64_t kReadAheadBytes = 2 * kMiB;

class LogScanner {
 public:
  LogScanner(SegmentFiles& files, std::span<const SegmentId> segment_ids, std::uint64_t salt)
      : files_(files), segment_ids_(segment_ids), salt_(salt) {}

  // Returns the position after the last valid frame.
  Result<SegmentPosition> scan_frames(LogDirectory& directory) {
    SegmentPosition position = directory.get_end_position();
    SHOAL_TRY(read_links(position.segment_id));
    while (true) {
      if (const auto link = links_.find(position); link != links_.end()) {
        position = {link->second, 0};
        continue;
      }
      SHOAL_ASSIGN(std::optional<Frame> frame, read_frame(position));
      if (!frame || frame->header.first_index <= directory.get_applied_index() ||
          frame->header.first_index > directory.get_last_index() + 1) {
        return position;
      }
      position = frame->header.get_end();
      directory.add_frame(*std::move(frame));
    }
  }

  // The frame after `end` starts there or in a new segment.
  Result<LogRecovery> inspect_tail(SegmentPosition end) {
    LogRecovery recovery;
    for (const SegmentId segment_id : segment_ids_) {
      if (segment_id < end.segment_id) continue;
      SHOAL_TRY(inspect_segment({segment_id, segment_id == end.segment_id ? end.offset : 0}, end, recovery));
      if (recovery.has_data_loss) break;
    }
    return recovery;
  }

  [[nodiscard]] bool has_segment(SegmentId segment_id) const {
    return std::ranges::binary_search(segment_ids_, segment_id);
  }

 private:
  // Segments start as zeros, so any byte after `start` that is neither zero nor fill is of an invalid frame.
  Status inspect_segment(SegmentPosition start, SegmentPosition end, LogRecovery& recovery) {
    std::optional<FrameHeader> header;
    bool is_incomplete = false;
    bool has_unknown_bytes = false;
    for (SegmentPosition position = start;; position.offset += kDiskBlockSize) {
      SHOAL_ASSIGN(const Bytes block, read_at(position, kDiskBlockSize));
      if (block.empty()) break;
      if (const std::optional<FrameHeader> parsed = parse_frame_header(block.view(), position, salt_)) {
        if (position != end) {
          recovery = {.has_data_loss = true};
          return {};
        }
        header = parsed;
      }
      const bool is_in_frame = header && position < header->get_end();
      if (is_in_frame || position == start) is_incomplete |= has_fill_sector(block.view(), position, salt_);
      if (!is_in_frame) has_unknown_bytes |= !has_only_fill_and_zeros(block.view(), position, salt_);
    }
    // Without a header, the unknown bytes may all be of the incomplete frame.
    if (has_unknown_bytes && (header || !is_incomplete)) {
      recovery.torn_last_index = std::numeric_limits<LogIndex>::max();
    } else if (header && !is_incomplete && header->entry_count > 0) {
      recovery.torn_last_index =
          std::max(recovery.torn_last_index, header->first_index + header->entry_count - 1);
    }
    return {};
  }

  // If several segments continue from one position, the newest supersedes the others.
  Status read_links(SegmentId first_segment_id) {
    for (const SegmentId segment_id : segment_ids_) {
      if (segment_id <= first_segment_id) continue;
      SHOAL_ASSIGN(const Bytes block, files_.read_range({segment_id, 0}, kDiskBlockSize, ReadMode::kDirect));
      const std::optional<FrameHeader> header = parse_frame_header(block.view(), {segment_id, 0}, salt_);
      if (header && header->previous_end.segment_id < segment_id) links_[header->previous_end] = segment_id;
    }
    return {};
  }

  Result<std::optional<Frame>> read_frame(SegmentPosition position) {
    SHOAL_ASSIGN(const Bytes block, read_at(position, kDiskBlockSize));
    const std::optional<FrameHeader> header = parse_frame_header(block.view(), position, salt_);
    if (!header) return std::optional<Frame>();
    SHOAL_ASSIGN(const Bytes content, read_at(position, header->frame_size));
    // No checksum covers the padding. A frame that is kept may be acknowledged, so it must lack that proof.
    if (has_fill_sector(content.view(), position, salt_)) return std::optional<Frame>();
    Result<Frame> frame = parse_frame(content, *header);
    return frame ? std::optional(*std::move(frame)) : std::nullopt;
  }

  // The result is short at the end of the segment.
  Result<Bytes> read_at(SegmentPosition position, std::uint64_t length) {
    if (!has_segment(position.segment_id)) return Bytes();
    if (position.segment_id != window_position_.segment_id || position.offset < window_position_.offset ||
        position.offset + length > window_position_.offset + window_.size()) {
      SHOAL_ASSIGN(window_,
                   files_.read_range(position, std::max(length, kReadAheadBytes), ReadMode::kDirect));
      window_position_ = position;
    }
    return window_.slice(position.offset - window_position_.offset, length);
  }

  SegmentFiles& files_;
  std::span<const SegmentId> segment_ids_;
  std::uint64_t salt_;
  std::map<SegmentPosition, SegmentId> links_;  // From the end of a frame to the segment that continues it.
  SegmentPosition window_position_;
  Bytes window_;
};

}  // namespace

Result<LogRecovery> recover_log(SegmentFiles& files, std::span<const SegmentId> segment_ids,
                                std::uint64_t salt, LogDirectory& directory) {
  LogScanner scanner(files, segment_ids, salt);
  SHOAL_ASSIGN(const SegmentPosition scan_end, scanner.scan_frames(directory));
  SHOAL_ASSIGN(const LogRecovery recovery, scanner.inspect_tail(scan_end));
  const SegmentPosition log_end = directory.get_end_position();
  if (log_end.offset == 0) return recovery;
  if (!scanner.has_segment(log_end.segment_id)) return LogRecovery{.has_data_loss = true};
  // The previous process may have crashed between writing the last frame and syncing it.
  SHOAL_ASSIGN(const std::shared_ptr<File> file, files.open_segment(log_end.segment_id));
  SHOAL_TRY(file->sync());
  return recovery;
}

}  // namespace shoal::storage
