// Splits a range of a file at chunk boundaries.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "layout/interval_set.h"
#include "layout/stripes.h"

namespace shoal {

// The number of chunk requests that one call has in flight.
constexpr std::size_t kMaxConcurrentChunkCount = 16;

struct ChunkRange {
  ChunkIndex index = 0;
  Interval bytes;  // Within the chunk.

  [[nodiscard]] std::uint32_t get_length() const { return bytes.end - bytes.begin; }
  [[nodiscard]] std::uint64_t get_file_offset() const { return get_chunk_start(index) + bytes.begin; }
};

// Returns the part of the file's range [begin, end) in a chunk that overlaps it.
inline ChunkRange get_chunk_range(ChunkIndex index, std::uint64_t begin, std::uint64_t end) {
  const std::uint64_t start = get_chunk_start(index);
  return {index,
          {static_cast<std::uint32_t>(std::max(begin, start) - start),
           static_cast<std::uint32_t>(std::min(end - start, kChunkSize))}};
}

// Returns the indexes of the chunks that the non-empty range [begin, end) overlaps.
inline Interval get_chunk_indexes(std::uint64_t begin, std::uint64_t end) {
  return {get_chunk_index(begin), get_chunk_index(end - 1) + 1};
}

}  // namespace shoal
