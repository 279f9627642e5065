// The unit of group commit: whole disk blocks that hold zero or more consecutive entries.
//
// A frame replaces all earlier entries from its first index on. Its header checksum covers the data
// directory's salt and the frame's position, so neither stale data nor a payload can pass for a frame.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/common/result.h"
#include "storage/aligned_buffer.h"
#include "storage/blob/blob_location.h"
#include "storage/log/log_entry.h"
#include "storage/log/log_fill.h"

namespace shoal::storage {

struct FrameHeader {
  SegmentPosition position;
  SegmentPosition previous_end;  // The end of the previous frame, which links segments.
  LogIndex first_index = 0;
  std::uint64_t entry_count = 0;
  std::uint64_t metadata_size = 0;
  std::uint64_t metadata_checksum = 0;
  std::uint64_t frame_size = 0;

  [[nodiscard]] SegmentPosition get_end() const {
    return {position.segment_id, position.offset + frame_size};
  }
};

struct Frame {
  FrameHeader header;
  std::vector<LogEntryPointer> entries;
  std::vector<BlobLocation> locations;  // Of all payloads, in order.
};

// Requires the entries and the header's position, previous_end and first_index, and sets the rest of
// `frame`. The result points into `buffer`, and is extended with the fill pattern as `fill` requires.
std::string_view encode_frame(Frame& frame, std::uint64_t salt, AlignedBuffer& buffer,
                              const FillState& fill = {});

// `input` starts at `position`. Returns nothing unless it starts with a valid header.
std::optional<FrameHeader> parse_frame_header(std::string_view input, SegmentPosition position,
                                              std::uint64_t salt);

// `input` starts with the frame of `header`. Verifies every checksum; the entries are slices of `input`.
Result<Frame> parse_frame(const Bytes& input, const FrameHeader& header);

}  // namespace shoal::storage
