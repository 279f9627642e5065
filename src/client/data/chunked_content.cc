#include "client/data/chunked_content.h"

#include "base/common/bulk_memory.h"
#include "routing/chunk_content.h"

namespace shoal {

ChunkedContent::ChunkedContent(std::uint64_t offset, const std::vector<Bytes>& pieces) : offset_(offset) {
  ChunkMerger merger;
  for (const Bytes& piece : pieces) merger.add_content(std::exchange(offset, offset + piece.size()), piece);
  parts_ = merger.take_parts();
}

std::vector<Bytes> ChunkedContent::get_payloads(const ChunkRange& range) const {
  if (empty()) return {};
  return slice_payload(parts_[range.index - get_chunk_index(offset_)],
                       std::max(offset_, get_chunk_start(range.index)), range);
}

void ChunkMerger::add_content(std::uint64_t offset, Bytes content) {
  while (!content.empty()) {
    const std::size_t length =
        last_pieces_.emplace_back(content.slice(0, kChunkSize - offset % kChunkSize)).size();
    content = content.slice(length);
    offset += length;
    if (offset % kChunkSize == 0) finish_part();
  }
}

void ChunkMerger::finish_part() {
  if (!last_pieces_.empty()) parts_.push_back(concatenate(std::exchange(last_pieces_, {})));
}

std::vector<Bytes> ChunkMerger::take_parts() {
  finish_part();
  return std::exchange(parts_, {});
}

}  // namespace shoal
