// Incompressible file content that any client can recompute from a 64-bit key.
#pragma once

#include <cstdint>

#include "base/common/bytes.h"
#include "base/common/units.h"

namespace shoal::bench {

// Files are written and read in blocks of this size.
constexpr std::uint64_t kBlockSize = kMiB;

// Returns the `index`-th value of the SplitMix64 sequence that starts at `key`.
constexpr std::uint64_t derive_key(std::uint64_t key, std::uint64_t index) {
  std::uint64_t value = key + (index + 1) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Maps a uniformly distributed key to [0, 1).
constexpr double to_unit_interval(std::uint64_t key) { return static_cast<double>(key >> 11) * 0x1p-53; }

struct Content {
  std::uint64_t key = 0;
  std::uint64_t size = 0;

  [[nodiscard]] std::uint64_t get_block_count() const { return (size + kBlockSize - 1) / kBlockSize; }
  // Returns 0 for a block beyond the end.
  [[nodiscard]] std::uint64_t get_block_size(std::uint64_t block_index) const;
  [[nodiscard]] Bytes generate_block(std::uint64_t block_index) const;
};

}  // namespace shoal::bench
