// Uninitialized memory that satisfies the alignment of direct I/O.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <string_view>

#include "base/common/bulk_memory.h"
#include "base/common/bytes.h"
#include "base/runtime/disk.h"

namespace shoal::storage {

constexpr std::uint64_t align_down(std::uint64_t value) { return value / kDiskBlockSize * kDiskBlockSize; }
constexpr std::uint64_t align_up(std::uint64_t value) { return align_down(value + kDiskBlockSize - 1); }

class AlignedBuffer {
 public:
  // Returns `size` bytes, a multiple of kDiskBlockSize, and invalidates earlier results.
  std::span<char> allocate(std::size_t size) {
    if (size > capacity_) grow_memory(size);
    return {memory_.get(), size};
  }

  // Invalidates earlier results, and makes later ones physically contiguous at the cost of a huge page.
  void use_huge_pages() { allocate(kHugePageSize); }

  [[nodiscard]] Bytes get_bytes(std::size_t size) const { return {memory_, {memory_.get(), size}}; }

 private:
  // Pages that are never touched cost nothing, and a larger mapping avoids touching new ones after growth.
  static constexpr std::size_t kMinMappingSize = 8 * kHugePageSize;

  void grow_memory(std::size_t size) {
    capacity_ = size;
    if (size > kPooledBufferSize) {
      capacity_ = std::max(std::bit_ceil(size), kMinMappingSize);
      memory_ = allocate_huge_pages(capacity_);
    } else if (fits_pooled_buffer(size)) {
      memory_ = allocate_buffer(size);
    } else {
      memory_.reset(static_cast<char*>(std::aligned_alloc(kDiskBlockSize, size)), std::free);
      SHOAL_CHECK(memory_ != nullptr, "out of memory: size={}", size);
    }
  }

  std::shared_ptr<char[]> memory_;
  std::size_t capacity_ = 0;
};

}  // namespace shoal::storage
