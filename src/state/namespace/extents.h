// The extent list of one chunk. A blob belongs to one chunk, and is removed with its last extent.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "state/namespace/set_state.h"

namespace shoal {

// A chunk with this many extents is defragmented before its next write.
constexpr int kMaxExtentCount = 128;

Slot get_chunk_slot(ChunkId chunk_id);

// Makes `range` of the chunk a hole.
void clear_range(SetState& state, ChunkId chunk_id, pb::Chunk& chunk, Interval range);
// True if clear_range would add an extent.
bool splits_extent(const pb::Chunk& chunk, Interval range);
// Maps `range` of the chunk to the payload of the command being applied, which has the same length.
void write_payload(SetState& state, ChunkId chunk_id, pb::Chunk& chunk, Interval range);

// Identifies the content of a chunk.
std::uint64_t hash_extents(const pb::Chunk& chunk);

// Which holes between its extents the rewrite of a chunk stores as zeros.
enum class RewriteMode : std::uint8_t {
  kCompaction,       // None.
  kDefragmentation,  // The small ones, which leaves at most half of kMaxExtentCount extents.
};

// Returns the ranges whose concatenation is the payload of a rewrite.
std::vector<Interval> get_rewritten_ranges(const pb::Chunk& chunk, RewriteMode mode);
std::uint32_t sum_lengths(std::span<const Interval> ranges);
// Replaces all blobs of the chunk, which has an extent, with the payload. Its size identifies the
// RewriteMode.
void apply_rewrite(SetState& state, ChunkId chunk_id, pb::Chunk& chunk, std::uint32_t payload_size);

}  // namespace shoal
