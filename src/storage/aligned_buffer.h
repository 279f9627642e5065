// Uninitialized memory that satisfies the alignment of direct I/O.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <string_view>

#include "common/bytes.h"
#include "runtime/disk.h"

namespace shoal::storage {

constexpr std::uint64_t align_down(std::uint64_t value) { return value / kDiskBlockSize * kDiskBlockSize; }
constexpr std::uint64_t align_up(std::uint64_t value) { return align_down(value + kDiskBlockSize - 1); }

class AlignedBuffer {
 public:
  // Returns `size` bytes, a multiple of kDiskBlockSize, and invalidates earlier results.
  std::span<char> allocate(std::size_t size) {
    if (size > capacity_) {
      memory_.reset(static_cast<char*>(std::aligned_alloc(kDiskBlockSize, size)), std::free);
      SHOAL_CHECK(memory_ != nullptr, "out of memory: size={}", size);
      capacity_ = size;
    }
    return {memory_.get(), size};
  }

  [[nodiscard]] Bytes get_bytes(std::size_t size) const { return {memory_, {memory_.get(), size}}; }

 private:
  std::shared_ptr<char> memory_;
  std::size_t capacity_ = 0;
};

}  // namespace shoal::storage
