#include "tools/bench/zipf_distribution.h"

#include <algorithm>
#include <cmath>

#include "base/common/check.h"
#include "tools/bench/content.h"

namespace shoal::bench {

ZipfDistribution::ZipfDistribution(std::size_t rank_count, double exponent)
    : cumulative_weights_(rank_count) {
  SHOAL_CHECK(rank_count > 0);
  double total_weight = 0;
  for (std::size_t rank = 0; rank < rank_count; ++rank) {
    total_weight += std::pow(static_cast<double>(rank + 1), -exponent);
    cumulative_weights_[rank] = total_weight;
  }
}

std::size_t ZipfDistribution::get_rank(std::uint64_t key) const {
  const double weight = to_unit_interval(key) * cumulative_weights_.back();
  return std::lower_bound(cumulative_weights_.begin(), cumulative_weights_.end(), weight) -
         cumulative_weights_.begin();
}

}  // namespace shoal::bench
