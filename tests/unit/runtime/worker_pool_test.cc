#include "base/runtime/worker_pool.h"

#include <gtest/gtest.h>

#include <latch>

#include "support/wait_until.h"

namespace shoal {
namespace {

TEST(WorkerPoolTest, OneThreadKeepsOrderAcrossIdleExits) {
  constexpr int kJobCount = 300;
  EpollEventLoop loop;
  int started_count = 0;
  int completed_count = 0;
  WorkerPool pool(loop, "test", 1, 1us);
  for (int index = 0; index < kJobCount; ++index) {
    pool.submit([&, index] { EXPECT_EQ(started_count++, index); },
                [&, index] { EXPECT_EQ(completed_count++, index); });
    std::this_thread::sleep_for(index * 1us);
  }
  EXPECT_TRUE(wait_until(loop, [&] { return completed_count == kJobCount; }));
}

TEST(WorkerPoolTest, SpinningMissesNoJobOrCompletion) {
  EpollEventLoop loop;
  loop.set_spin_options({.max_duration = 50us});
  int completed_count = 0;
  WorkerPool pool(loop, "test", 1);
  for (int index = 0; index < 100; ++index) {
    pool.submit([index] { std::this_thread::sleep_for(index * 1us); },
                [&] {
                  ++completed_count;
                  loop.stop();
                });
    loop.run();
    ASSERT_EQ(completed_count, index + 1);
  }
}

TEST(WorkerPoolTest, RunsJobsConcurrently) {
  constexpr int kThreadCount = 3;
  EpollEventLoop loop;
  std::latch all_started(kThreadCount);
  int completed_count = 0;
  WorkerPool pool(loop, "test", kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    pool.submit([&] { all_started.arrive_and_wait(); }, [&] { ++completed_count; });
  }
  EXPECT_TRUE(wait_until(loop, [&] { return completed_count == kThreadCount; }));
}

TEST(WorkerPoolTest, DestroysWorkOnTheLoopThread) {
  EpollEventLoop loop;
  std::thread::id destroying_thread;
  WorkerPool pool(loop, "test", 1);
  std::shared_ptr<void> resource(nullptr, [&](void*) { destroying_thread = std::this_thread::get_id(); });
  pool.submit([resource = std::move(resource)] {}, nullptr);
  EXPECT_TRUE(wait_until(loop, [&] { return destroying_thread == std::this_thread::get_id(); }));
}

TEST(WorkerPoolTest, DestructorWaitsForRunningWork) {
  EpollEventLoop loop;
  std::latch started(1);
  bool is_finished = false;
  {
    WorkerPool pool(loop, "test", 1);
    pool.submit(
        [&] {
          started.count_down();
          std::this_thread::sleep_for(20ms);
          is_finished = true;
        },
        nullptr);
    started.wait();
  }
  EXPECT_TRUE(is_finished);
}

}  // namespace
}  // namespace shoal
