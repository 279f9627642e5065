#include "client/data/write_buffer.h"

#include "base/common/bulk_memory.h"

namespace shoal {

void WriteBuffer::add_write(std::uint64_t offset, Bytes content, std::size_t charged_bytes,
                            std::int64_t modification_time) {
  if (empty()) begin_.offset = end_.offset = offset;
  while (!content.empty()) {
    const std::size_t length =
        unsealed_pieces_.emplace_back(content.slice(0, kChunkSize - offset % kChunkSize)).size();
    content = content.slice(length);
    offset += length;
    if (content.empty())
      end_ = {offset, end_.write_count + 1, end_.charged_bytes + charged_bytes, modification_time};
    if (offset % kChunkSize == 0) seal_segment(offset);
  }
}

void WriteBuffer::seal_segment() {
  if (!unsealed_pieces_.empty()) seal_segment(end_.offset);
}

void WriteBuffer::seal_segment(std::uint64_t end_offset) {
  Bytes content = concatenate(std::exchange(unsealed_pieces_, {}));
  const std::uint64_t offset = end_offset - content.size();
  segments_.push_back({offset, std::move(content), end_, loop_.now()});
}

void WriteBuffer::remove_writes(WriteBoundary boundary) {
  begin_ = boundary;
  if (empty()) unsealed_pieces_.clear();
  while (!segments_.empty() && segments_.front().get_end() <= boundary.offset) segments_.pop_front();
  if (segments_.empty()) return;
  Segment& first = segments_.front();
  first.content = first.content.slice(boundary.offset - std::exchange(first.offset, boundary.offset));
}

}  // namespace shoal
