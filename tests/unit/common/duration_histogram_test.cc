#include "base/common/duration_histogram.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

TEST(DurationHistogramTest, UpperBoundsAreInclusive) {
  for (std::size_t index = 0; index < DurationHistogram::kBoundedBucketCount; ++index) {
    DurationHistogram histogram;
    histogram.add_sample(DurationHistogram::get_upper_bound(index));
    histogram.add_sample(DurationHistogram::get_upper_bound(index) + 1ns);
    EXPECT_EQ(histogram.bucket_counts[index], 1);
    EXPECT_EQ(histogram.bucket_counts[index + 1], 1);
  }
}

TEST(DurationHistogramTest, CountsExtremeDurations) {
  DurationHistogram histogram;
  histogram.add_sample(0ns);
  histogram.add_sample(24h);
  EXPECT_EQ(histogram.bucket_counts.front(), 1);
  EXPECT_EQ(histogram.bucket_counts.back(), 1);
  EXPECT_EQ(histogram.sum, 24h);
}

}  // namespace
}  // namespace shoal
