// Counts durations in buckets whose upper bounds double from 16 us to 67 s. Recording is O(1).
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <string>

#include "base/common/units.h"

namespace shoal {

struct DurationHistogram {
  static constexpr Duration kFirstUpperBound = 16us;
  static constexpr std::size_t kBoundedBucketCount = 23;

  // The bound is inclusive. Requires bucket_index < kBoundedBucketCount.
  static constexpr Duration get_upper_bound(std::size_t bucket_index) {
    return kFirstUpperBound * (std::int64_t{1} << bucket_index);
  }

  void add_sample(Duration duration) {
    const auto multiple = static_cast<std::uint64_t>((std::max(duration, 1ns) - 1ns) / kFirstUpperBound);
    ++bucket_counts[std::min<std::size_t>(std::bit_width(multiple), kBoundedBucketCount)];
    sum += duration;
  }

  std::array<std::uint64_t, kBoundedBucketCount + 1> bucket_counts{};  // The last has no upper bound.
  std::chrono::duration<double> sum{};
};

// By operation name.
using OperationLatencies = std::map<std::string, DurationHistogram>;

}  // namespace shoal
