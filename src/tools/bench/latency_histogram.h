// A log-linear histogram of durations. A quantile is rounded up by at most 1/64; the maximum is exact.
#pragma once

#include <cstdint>
#include <vector>

#include "base/common/units.h"

namespace shoal::bench {

class LatencyHistogram {
 public:
  struct Bucket {
    Duration max_latency{0};
    std::uint64_t sample_count = 0;
  };

  void add_sample(Duration latency);
  void merge(const LatencyHistogram& other);

  // `fraction` is in (0, 1]. Returns zero if there are no samples.
  [[nodiscard]] Duration get_quantile(double fraction) const;
  // Returns the buckets that have samples, in ascending order.
  [[nodiscard]] std::vector<Bucket> list_buckets() const;
  [[nodiscard]] Duration get_max() const { return max_; }
  [[nodiscard]] std::uint64_t get_sample_count() const { return sample_count_; }

 private:
  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t sample_count_ = 0;
  Duration max_{0};
};

}  // namespace shoal::bench
