// Ranks in [0, rank_count), where rank r has a weight of 1 / (r + 1)^exponent. An exponent of 0 is uniform.
// absl::zipf_distribution requires an exponent above 1 and is not reproducible between processes.
#pragma once

#include <cstdint>
#include <vector>

namespace shoal::bench {

class ZipfDistribution {
 public:
  // Requires rank_count > 0.
  ZipfDistribution(std::size_t rank_count, double exponent);

  // Maps a uniformly distributed key to a rank.
  [[nodiscard]] std::size_t get_rank(std::uint64_t key) const;

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace shoal::bench
