#include "mount/procfs/thread_inspector.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/common/units.h"

namespace shoal {
namespace {

constexpr pid_t kInspectedId = 1;
constexpr pid_t kOtherId = 2;

pid_t get_reading_thread(pid_t inspected_id) {
  return ThreadInspector::inspect_thread(inspected_id, ::gettid);
}

TEST(ThreadInspectorTest, ReadsOnlyAWaitingThreadDirectly) {
  ThreadInspector inspector;
  {
    const WaitingThread waiting(kInspectedId);
    EXPECT_EQ(get_reading_thread(kInspectedId), ::gettid());
    EXPECT_NE(get_reading_thread(kOtherId), ::gettid());
  }
  EXPECT_NE(get_reading_thread(kInspectedId), ::gettid());
  EXPECT_NE(get_reading_thread(kInspectedId), 0);
}

TEST(ThreadInspectorTest, AbandonsABlockedReadAndKeepsReadingOtherThreads) {
  ThreadInspector inspector;
  std::promise<int> release;
  const auto wait_for_release = [future = release.get_future().share()] { return future.get(); };
  EXPECT_EQ(ThreadInspector::inspect_thread(kInspectedId, wait_for_release), 0);
  EXPECT_EQ(get_reading_thread(kInspectedId), 0);
  EXPECT_NE(get_reading_thread(kOtherId), 0);
  release.set_value(1);
  while (get_reading_thread(kInspectedId) == 0) std::this_thread::sleep_for(1ms);
}

TEST(ThreadInspectorTest, WaitsForASlowReadThatKeepsRunning) {
  ThreadInspector inspector;
  const auto run_slowly = [deadline = std::chrono::steady_clock::now() + 200ms] {
    while (std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
    return 1;
  };
  EXPECT_EQ(ThreadInspector::inspect_thread(kInspectedId, run_slowly), 1);
}

}  // namespace
}  // namespace shoal
