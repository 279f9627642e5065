#pragma once

#include <algorithm>
#include <cstdint>

namespace shoal {

// For sums of file sizes, which sparse files can take beyond 64 bits.
constexpr std::uint64_t add_saturating(std::uint64_t first, std::uint64_t second) {
  return first + std::min(second, UINT64_MAX - first);
}

}  // namespace shoal
