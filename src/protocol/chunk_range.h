// Splits a range of a file at chunk boundaries.
#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/set_service.pb.h"
#include "protocol/interval_set.h"
#include "protocol/stripes.h"

namespace shoal {

struct ChunkRange {
  ChunkIndex index = 0;
  Interval bytes;  // Within the chunk.

  [[nodiscard]] std::uint32_t get_length() const { return bytes.end - bytes.begin; }
  [[nodiscard]] std::uint64_t get_file_offset() const { return get_chunk_start(index) + bytes.begin; }
  [[nodiscard]] std::uint64_t get_file_end() const { return get_chunk_start(index) + bytes.end; }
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

// As get_chunk_indexes, without the first chunk. Requires that `end` lies beyond it.
inline Interval get_later_chunks(std::uint64_t begin, std::uint64_t end) {
  return get_chunk_indexes(std::max(begin, kChunkSize), end);
}

using ByteRangeList = google::protobuf::RepeatedPtrField<pb::ByteRange>;

// Ignores an empty range, and extends the last of `ranges` if it includes or ends at `begin`.
inline void append_byte_range(ByteRangeList& ranges, std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return;
  if (ranges.empty() || begin < ranges.rbegin()->begin() || begin > ranges.rbegin()->end())
    ranges.Add()->set_begin(begin);
  ranges.rbegin()->set_end(std::max(ranges.rbegin()->end(), end));
}

}  // namespace shoal
