// The fill pattern, which proves to recovery that a frame was never complete and so never acknowledged.
//
// Each sector of the pattern depends on its position and on the data directory's salt, so damage does not
// produce it. A frame is written so that it contains a sector of the pattern until all of it is on the disk.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/runtime/disk.h"
#include "storage/blob/blob_location.h"

namespace shoal::storage {

// `output` is whole sectors, which will be written at `position`.
void encode_fill(std::span<char> output, SegmentPosition position, std::uint64_t salt);
// `input` was read at `position`.
bool has_fill_sector(std::string_view input, SegmentPosition position, std::uint64_t salt);
bool has_only_fill_and_zeros(std::string_view input, SegmentPosition position, std::uint64_t salt);

// The state of a segment at the position of its next frame.
struct FillState {
  std::uint64_t filled_bytes = 0;  // Of synced pattern.
  std::uint64_t preallocated_bytes = 0;
  bool has_small_frames = true;

  // Returns the size to which the write of a frame is extended with the pattern, for later frames.
  [[nodiscard]] std::uint64_t get_write_size(std::uint64_t frame_size) const;
};

// Returns the writes that store the frame at the start of `write`. Each must be synced before the next
// starts. A frame within the fill takes one. Any other gets its first block last.
std::vector<SyncedWrite> plan_frame_writes(const SyncedWrite& write, std::uint64_t frame_size,
                                           std::uint64_t filled_bytes, SegmentId segment_id,
                                           std::uint64_t salt);

}  // namespace shoal::storage
