#include "base/runtime/loop_usage.h"

#include <gtest/gtest.h>

#include "base/runtime/async.h"
#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

TEST(LoopUsageTest, OnlyWaitingCountsAsWaitTime) {
  EpollEventLoop loop;
  const LoopUsage first = sample_loop_usage(loop);
  const LoopUsage second = sample_loop_usage(loop);
  EXPECT_GT(first.probe_time, 0s);
  EXPECT_GT(second.cpu_time, first.cpu_time);
  EXPECT_EQ(second.wait_time, 0s);

  const auto sleep = [&]() -> Task<> { co_await sleep_for(loop, 5ms); };
  loop.run_until_complete(sleep());
  EXPECT_GT(sample_loop_usage(loop).wait_time, 0s);
}

}  // namespace
}  // namespace shoal
