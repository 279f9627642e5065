#include "storage/log/sync_latencies.h"

#include <gtest/gtest.h>

namespace shoal::storage {
namespace {

TEST(SyncLatenciesTest, RecentValuesExpireAndTheHistogramDoesNot) {
  const MonotonicTime start_time(10min);
  SyncLatencies latencies;
  latencies.add_sample(start_time, start_time + 900ms);
  latencies.add_sample(start_time + 1min, start_time + 1min + 100ms);
  EXPECT_EQ(latencies.get_status(start_time + 90s).recent_mean_us(), 500'000);
  EXPECT_EQ(latencies.get_status(start_time + 90s).recent_max_us(), 900'000);
  EXPECT_EQ(latencies.get_status(start_time + 2min).recent_max_us(), 100'000);
  const pb::SyncLatency idle_status = latencies.get_status(start_time + 3min);
  EXPECT_EQ(idle_status.recent_count(), 0);
  EXPECT_DOUBLE_EQ(idle_status.sum_seconds(), 1);
}

}  // namespace
}  // namespace shoal::storage
