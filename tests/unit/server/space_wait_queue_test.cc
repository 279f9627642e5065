#include "server/admission/space_wait_queue.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

constexpr MonotonicTime kStartTime = MonotonicTime() + 1s;

TEST(SpaceWaitQueueTest, RepeatedMutationKeepsItsPositionAndStartClock) {
  SpaceWaitQueue queue;
  queue.renew_waiter({1, 1}, 1000, kStartTime, 5);
  EXPECT_EQ(queue.renew_waiter({2, 1}, 10, kStartTime, 6).earlier_bytes, 1000);

  const SpaceWaitQueue::Waiter repeated = queue.renew_waiter({1, 1}, 1000, kStartTime + 1s, 7);
  EXPECT_EQ(repeated.earlier_bytes, 0);
  EXPECT_EQ(repeated.start_clock, 5U);
  EXPECT_EQ(queue.get_total_bytes(kStartTime + 1s), 1010);

  queue.remove_waiter({1, 1});
  EXPECT_EQ(queue.renew_waiter({2, 1}, 10, kStartTime + 1s + SpaceWaitQueue::kUpdatePeriod, 8).earlier_bytes,
            0);
}

TEST(SpaceWaitQueueTest, AbandonedMutationStopsBlockingLaterOnes) {
  SpaceWaitQueue queue;
  queue.renew_waiter({1, 1}, 1000, kStartTime, 5);
  const MonotonicTime expiry_time = kStartTime + SpaceWaitQueue::kRenewalTimeout;
  EXPECT_EQ(queue.renew_waiter({2, 1}, 10, expiry_time, 6).earlier_bytes, 1000);
  EXPECT_EQ(queue.renew_waiter({2, 1}, 10, expiry_time + 1s, 7).earlier_bytes, 0);
  EXPECT_EQ(queue.get_total_bytes(expiry_time + 1s), 10);
}

}  // namespace
}  // namespace shoal
