// The extent list of one chunk. A blob belongs to one chunk, and is removed with its last extent.
#pragma once

#include <cstdint>

#include "namespace/set_state.h"

namespace shoal {

// A chunk with this many extents is defragmented before its next write.
constexpr int kMaxExtentCount = 128;

// Makes `range` of the chunk a hole.
void clear_range(SetState& state, Slot slot, pb::Chunk& chunk, Interval range);
// Maps `range` of the chunk to the payload of the command being applied, which has the same length.
void write_payload(SetState& state, Slot slot, pb::Chunk& chunk, Interval range);

// Identifies the content of a chunk.
std::uint64_t hash_extents(const pb::Chunk& chunk);
// Returns the range from the first extent to the last. Requires one extent.
Interval get_extent_span(const pb::Chunk& chunk);
// Replaces all extents with the payload, which holds get_extent_span(chunk). Large holes remain.
void defragment(SetState& state, Slot slot, pb::Chunk& chunk);

}  // namespace shoal
