// How a reader or a chunk interprets a file's StripeState.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/interval_set.h"
#include "protocol/placement.h"

namespace shoal {

constexpr std::uint64_t get_chunk_start(ChunkIndex chunk_index) { return chunk_index * kChunkSize; }
constexpr ChunkIndex get_chunk_index(std::uint64_t offset) {
  return static_cast<ChunkIndex>(offset / kChunkSize);
}

// The unit in which a file's data and holes are recorded.
constexpr std::uint64_t kFileBlockSize = 4096;
constexpr std::uint64_t count_file_blocks(std::uint64_t size) {
  return (size + kFileBlockSize - 1) / kFileBlockSize;
}

// Returns the first chunk and the reserved ones, below the file size.
inline IntervalSet get_possible_chunks(const pb::Attributes& attributes) {
  IntervalSet indexes(attributes.stripes().reserved_bounds());
  indexes.add(0);
  return indexes.intersect(IntervalSet({0, get_chunk_index(attributes.size() + kChunkSize - 1)}));
}

inline std::uint64_t count_data_blocks(const pb::BlockMap& map) {
  return map.prefix_block_count() + map.other_block_count();
}

// Returns the least end block whose kBlockRange record is no part of the map.
inline std::uint64_t get_end_block_limit(const pb::BlockMap& map) {
  return map.stale_end_block() != 0 ? map.stale_end_block() : UINT64_MAX;
}

// Returns the bytes in the blocks that hold data, but at most the file size.
inline std::uint64_t get_stored_size(const pb::Attributes& attributes) {
  if (attributes.has_block_map())
    return std::min(attributes.size(), count_data_blocks(attributes.block_map()) * kFileBlockSize);
  if (attributes.size() <= kChunkSize) return attributes.size();
  return std::min(attributes.size(), get_possible_chunks(attributes).count_values() * kChunkSize);
}

// Returns the chunks that may still accept a write of an epoch before the fence epoch.
inline IntervalSet get_fenced_chunks(const pb::StripeState& stripes) {
  if (stripes.fence_epoch() == 0) return {};
  return stripes.fence_bounds().empty() ? IntervalSet({0, UINT32_MAX}) : IntervalSet(stripes.fence_bounds());
}

// Returns how many leading bytes of a chunk with `chunk_epoch` survive the truncations that it has not seen.
inline std::uint32_t get_visible_length(const pb::StripeState& stripes, ChunkIndex chunk_index,
                                        std::uint64_t chunk_epoch) {
  const std::uint64_t start = get_chunk_start(chunk_index);
  for (const pb::Truncation& truncation : stripes.truncations()) {
    if (truncation.epoch() > chunk_epoch)
      return std::clamp(truncation.size(), start, start + kChunkSize) - start;
  }
  return kChunkSize;
}

// Returns the chunks in which an open or a failed write may have mapped blocks without data.
inline IntervalSet get_unfinished_chunks(const pb::StripeState& stripes) {
  IntervalSet indexes(stripes.failed_write_bounds());
  const IntervalSet open_indexes(stripes.open_writes().written_bounds());
  for (const Interval& interval : open_indexes.get_intervals()) indexes.add(interval);
  return indexes;
}

}  // namespace shoal
