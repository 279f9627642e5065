// The blocking steps of freeing space in a segment that still holds live blobs.
#pragma once

#include <span>
#include <vector>

#include "storage/index/index.h"
#include "storage/index/index_keys.h"
#include "storage/log/segment_files.h"

namespace shoal::storage {

// Returns the live extents of a segment by ascending offset.
Result<std::vector<Extent>> load_extents(IndexReader& snapshot, SegmentId segment_id);
// Fails with kCorruption unless `extents` add up to `live_bytes`, which the writes of blobs have counted.
Status verify_extents(std::span<const Extent> extents, std::uint64_t live_bytes);

struct Hole {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

enum class CleaningMode : std::uint8_t {
  kEconomical,  // Copies small blobs only if that frees more than it writes.
  kUrgent,      // Reduces the segment to its charged bytes.
};

struct CleaningPlan {
  std::vector<Hole> holes;  // To be punched. The sizes below are those that remain then.
  std::uint64_t allocated_bytes = 0;
  std::uint64_t garbage_bytes = 0;
  std::uint64_t irreducible_garbage_bytes = 0;  // Only an urgent plan determines it.
  std::vector<Extent> extents_to_move;          // All small blobs, or none.
};

Result<CleaningPlan> plan_cleaning(SegmentFiles& files, SegmentId segment_id,
                                   std::vector<Extent> live_extents, CleaningMode mode);

// Frees every whole block outside `live_extents`, and moves nothing.
CleaningPlan plan_hole_punching(std::span<const Extent> live_extents, std::uint64_t file_size);

// Returns the first `extents` that one synced write copies: at least one, and about `max_bytes` at most.
std::span<const Extent> get_copy_group(std::span<const Extent> extents, std::uint64_t max_bytes);

// Copies `extents` to `pack_end`. The content is not verified: its checksums stay with the blob key.
Result<PackAppend> copy_extents(SegmentFiles& files, SegmentId segment_id, std::span<const Extent> extents,
                                SegmentPosition pack_end);

}  // namespace shoal::storage
