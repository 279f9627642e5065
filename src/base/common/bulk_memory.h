// Uninitialized memory for file content, in transparent huge pages.
// Direct I/O from 4 KiB pages takes one scatter-gather segment for each page, which fills a disk's queue with
// a few requests. Huge pages also save the page faults of large allocations (journal/streaming.md).
// Thread safety: any thread may allocate and release.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/units.h"

namespace shoal {

constexpr std::size_t kHugePageSize = 2 * kMiB;
constexpr std::size_t kPooledBufferSize = kMiB;

// Returns `size` bytes, a multiple of kHugePageSize, aligned to kHugePageSize.
std::shared_ptr<char[]> allocate_huge_pages(std::size_t size);

// True if `size` bytes waste less than a quarter of a pooled buffer.
constexpr bool fits_pooled_buffer(std::size_t size) {
  return size > kPooledBufferSize / 4 * 3 && size <= kPooledBufferSize;
}

// Returns `size` bytes. If fits_pooled_buffer(size), they are aligned to kPooledBufferSize and come from a
// pool of the process, which retains a bounded number of released buffers.
std::shared_ptr<char[]> allocate_buffer(std::size_t size);

// Returns a copy of `content` in memory from allocate_buffer.
Bytes copy_to_buffer(std::string_view content);
// Also uses allocate_buffer, unless there is only one piece.
Bytes concatenate(const std::vector<Bytes>& pieces);

}  // namespace shoal
