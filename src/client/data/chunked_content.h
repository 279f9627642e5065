// The content of a contiguous range of a file, in one buffer for each chunk.
#pragma once

#include <vector>

#include "base/common/bytes.h"
#include "protocol/chunk_range.h"

namespace shoal {

class ChunkedContent {
 public:
  ChunkedContent() = default;
  // Copies only the `pieces` that share a chunk.
  ChunkedContent(std::uint64_t offset, const std::vector<Bytes>& pieces);

  [[nodiscard]] bool empty() const { return parts_.empty(); }
  // `range` must lie within the content. Returns no payload if that is empty.
  [[nodiscard]] std::vector<Bytes> get_payloads(const ChunkRange& range) const;

 private:
  std::uint64_t offset_ = 0;
  std::vector<Bytes> parts_;
};

// Merges consecutive writes to one chunk, as soon as that chunk is complete.
class ChunkMerger {
 public:
  // `offset` must be the end of the previous content.
  void add_content(std::uint64_t offset, Bytes content);
  std::vector<Bytes> take_parts();

 private:
  void finish_part();

  std::vector<Bytes> parts_;
  std::vector<Bytes> last_pieces_;
};

}  // namespace shoal
