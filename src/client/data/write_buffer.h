// Consecutive writes at the end of a file that are not saved yet.
#pragma once

#include <deque>
#include <vector>

#include "base/common/bytes.h"
#include "base/runtime/event_loop.h"
#include "protocol/chunk_range.h"

namespace shoal {

// The state of a WriteBuffer after one write. The totals count from its construction.
struct WriteBoundary {
  std::uint64_t offset = 0;
  std::uint64_t write_count = 0;
  std::uint64_t charged_bytes = 0;
  std::int64_t modification_time = 0;
};

class WriteBuffer {
 public:
  // Merged content within one chunk.
  struct Segment {
    std::uint64_t offset = 0;
    Bytes content;
    WriteBoundary boundary;  // The last one that does not follow the segment's end.
    MonotonicTime seal_time;

    [[nodiscard]] std::uint64_t get_end() const { return offset + content.size(); }
  };

  explicit WriteBuffer(EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] bool empty() const { return begin_.write_count == end_.write_count; }
  [[nodiscard]] const WriteBoundary& get_begin() const { return begin_; }
  [[nodiscard]] const WriteBoundary& get_end() const { return end_; }
  [[nodiscard]] std::uint64_t get_charged_bytes() const { return end_.charged_bytes - begin_.charged_bytes; }
  // They start at get_begin, and are followed by the unsealed content.
  [[nodiscard]] const std::deque<Segment>& get_segments() const { return segments_; }

  // `offset` must be that of get_end, unless the buffer is empty. Seals each chunk that becomes complete.
  void add_write(std::uint64_t offset, Bytes content, std::size_t charged_bytes,
                 std::int64_t modification_time);
  // Makes the unsealed content a segment.
  void seal_segment();
  // Removes the writes before `boundary`, which must be get_end or that of a segment.
  void remove_writes(WriteBoundary boundary);

 private:
  void seal_segment(std::uint64_t end_offset);

  EventLoop& loop_;
  WriteBoundary begin_;
  WriteBoundary end_;
  std::deque<Segment> segments_;
  std::vector<Bytes> unsealed_pieces_;
};

}  // namespace shoal
