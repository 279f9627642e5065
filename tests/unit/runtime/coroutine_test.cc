// Task, TaskScope, Future and the primitives of async.h, in virtual time.
#include <gmock/gmock.h>

#include <memory>

#include "base/runtime/async.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

using ::testing::ElementsAre;

class CoroutineTest : public ::testing::Test {
 protected:
  void advance_time(Duration duration) { simulation_.run_task(sleep_for(loop_, duration)); }

  simulator::Simulation simulation_{1};
  EventLoop& loop_ = simulation_.add_machine("machine:1").start_process().get_loop();
  // Its use count shows how many coroutine frames are alive.
  std::shared_ptr<int> counter_ = std::make_shared<int>(0);
};

Task<int> increment(std::shared_ptr<int> counter) { co_return ++*counter; }

Task<int> increment_after(EventLoop& loop, Duration delay, std::shared_ptr<int> counter) {
  co_await sleep_for(loop, delay);
  co_return co_await increment(counter);
}

Task<> store_value(auto awaitable, std::shared_ptr<int> output) { *output = co_await awaitable; }

TEST_F(CoroutineTest, TaskStartsOnlyWhenAwaited) {
  static_cast<void>(increment(counter_));
  EXPECT_EQ(counter_.use_count(), 1);
  EXPECT_EQ(simulation_.run_task(increment(counter_)), 1);
}

TEST_F(CoroutineTest, SynchronousCompletionDoesNotGrowTheStack) {
  const auto run_many = [this]() -> Task<> {
    for (int index = 0; index < 1000000; ++index) co_await increment(counter_);
  };
  simulation_.run_task(run_many());
  EXPECT_EQ(*counter_, 1000000);
}

TEST_F(CoroutineTest, ScopeReleasesFinishedTasks) {
  TaskScope scope;
  scope.spawn(increment(counter_));
  EXPECT_EQ(*counter_, 1);
  EXPECT_TRUE(scope.empty());
  scope.spawn(increment_after(loop_, 1s, counter_));
  EXPECT_FALSE(scope.empty());
  advance_time(2s);
  EXPECT_EQ(*counter_, 2);
  EXPECT_TRUE(scope.empty());
}

TEST_F(CoroutineTest, CancellationDestroysNestedFramesAndTimers) {
  {
    TaskScope scope;
    scope.spawn(store_value(increment_after(loop_, 1s, counter_), counter_));
    EXPECT_EQ(counter_.use_count(), 3);
  }
  EXPECT_EQ(counter_.use_count(), 1);
  advance_time(2s);
  EXPECT_EQ(*counter_, 0);
}

TEST_F(CoroutineTest, FutureResumesFromTheLoopWithTheFirstValue) {
  const Promise<int> promise(loop_);
  TaskScope scope;
  scope.spawn(store_value(promise.get_future(), counter_));
  promise.set_value(1);
  promise.set_value(2);
  EXPECT_EQ(*counter_, 0);
  advance_time(1s);
  EXPECT_EQ(*counter_, 1);
}

TEST_F(CoroutineTest, FutureWithAValueDoesNotSuspend) {
  const Promise<int> promise(loop_);
  promise.set_value(3);
  TaskScope().spawn(store_value(promise.get_future(), counter_));
  EXPECT_EQ(*counter_, 3);
}

TEST_F(CoroutineTest, WaiterCancelledAfterSetValueIsNotResumed) {
  const Promise<int> promise(loop_);
  TaskScope scope;
  scope.spawn(store_value(promise.get_future(), counter_));
  promise.set_value(1);
  scope.cancel_all();
  advance_time(1s);
  EXPECT_EQ(*counter_, 0);
}

TEST_F(CoroutineTest, AwaitAllReturnsResultsInArgumentOrder) {
  const auto run_tasks = [this](std::size_t max_concurrency) {
    *counter_ = 0;
    std::vector<Task<int>> tasks;
    for (const Duration delay : {5s, 2s, 1s}) tasks.push_back(increment_after(loop_, delay, counter_));
    return simulation_.run_task(await_all(loop_, std::move(tasks), max_concurrency));
  };
  EXPECT_THAT(run_tasks(3), ElementsAre(3, 2, 1));
  EXPECT_THAT(run_tasks(2), ElementsAre(3, 1, 2));
  EXPECT_THAT(run_tasks(1), ElementsAre(1, 2, 3));
  EXPECT_TRUE(simulation_.run_task(await_all<int>(loop_, {})).empty());
}

TEST_F(CoroutineTest, CancellingAwaitAllCancelsRunningAndQueuedTasks) {
  std::vector<Task<int>> tasks;
  for (const Duration delay : {1s, 5s, 5s, 5s}) tasks.push_back(increment_after(loop_, delay, counter_));
  TaskScope scope;
  scope.spawn(await_all(loop_, std::move(tasks), 2));
  advance_time(2s);
  scope.cancel_all();
  advance_time(1min);
  EXPECT_EQ(*counter_, 1);
  EXPECT_EQ(counter_.use_count(), 1);
}

TEST_F(CoroutineTest, NotifierWakesOnlyCurrentWaiters) {
  Notifier notifier(loop_);
  TaskScope scope;
  scope.spawn(store_value(notifier.wait_for(1min), counter_));
  notifier.notify_all();
  EXPECT_FALSE(simulation_.run_task(notifier.wait_for(1s)));
  EXPECT_EQ(*counter_, 1);
}

TEST_F(CoroutineTest, BackoffDoublesUpToItsLimit) {
  Backoff backoff(loop_, 1s, 4s);
  for (const Duration limit : {1s, 2s, 4s, 4s}) {
    const MonotonicTime start_time = loop_.now();
    simulation_.run_task(backoff.wait());
    EXPECT_GE(loop_.now() - start_time, limit / 2);
    EXPECT_LE(loop_.now() - start_time, limit + 100ms);
  }
}

}  // namespace
}  // namespace shoal
