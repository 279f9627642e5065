// The blocking steps of freeing space in a segment that still holds live blobs.
#pragma once

#include <span>
#include <vector>

#include "storage/index.h"
#include "storage/index_keys.h"
#include "storage/segment_files.h"

namespace shoal::storage {

// Returns the live extents of a segment by ascending offset.
Result<std::vector<Extent>> load_extents(IndexReader& snapshot, SegmentId segment_id);

struct Hole {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct CleaningPlan {
  std::vector<Hole> holes;  // To be punched. The sizes below are those that remain then.
  std::uint64_t allocated_bytes = 0;
  std::uint64_t garbage_bytes = 0;
  // The small blobs, if copying them frees more than it writes. Empty otherwise.
  std::vector<Extent> extents_to_move;
};

// Plans holes between `live_extents`, unless all of them are to be moved.
Result<CleaningPlan> plan_cleaning(SegmentFiles& files, SegmentId segment_id,
                                   std::vector<Extent> live_extents);

// Copies `extents` to `pack_end`. The content is not verified: its checksums stay with the blob key.
Result<PackAppend> copy_extents(SegmentFiles& files, SegmentId segment_id, std::span<const Extent> extents,
                                SegmentPosition pack_end);

}  // namespace shoal::storage
