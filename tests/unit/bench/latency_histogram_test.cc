#include "tools/bench/latency_histogram.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "tools/bench/content.h"

namespace shoal::bench {
namespace {

TEST(LatencyHistogramTest, IsZeroWithoutSamples) { EXPECT_EQ(LatencyHistogram().get_quantile(0.99), 0ns); }

TEST(LatencyHistogramTest, MergedQuantilesAreAtMostOneSixtyFourthAboveTheExactOnes) {
  std::vector<Duration> samples;
  LatencyHistogram histogram;
  LatencyHistogram other_histogram;
  for (int index = 0; index < 10'000; ++index) {
    const Duration sample = samples.emplace_back(derive_key(1, index) >> (24 + index % 40));
    (index % 3 == 0 ? histogram : other_histogram).add_sample(sample);
  }
  histogram.merge(other_histogram);
  std::ranges::sort(samples);

  EXPECT_EQ(histogram.get_max(), samples.back());
  for (const double fraction : {0.0001, 0.1, 0.2, 0.5, 0.99, 0.999, 1.0}) {
    const Duration expected = samples[static_cast<std::size_t>(std::ceil(fraction * 10'000)) - 1];
    EXPECT_GE(histogram.get_quantile(fraction), expected) << fraction;
    EXPECT_LE(histogram.get_quantile(fraction), expected + expected / 64) << fraction;
  }
}

}  // namespace
}  // namespace shoal::bench
