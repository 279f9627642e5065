#include "mount/kernel/own_request_clock.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

class OwnRequestClockTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 100ms;

  // Returns true if the wait has ended before its timeout.
  bool wait_for_completion(std::function<bool()> is_runnable) {
    const std::function<bool()> is_done = [this] { return is_done_; };
    loop_.run_until_complete(clock_.wait_for(notifier_, kTimeout, is_done, std::move(is_runnable)));
    return is_done_;
  }

  void schedule_completion(Duration delay) {
    completion_timer_.start(delay, [this] { is_done_ = true; });
  }

  EpollEventLoop loop_;
  OwnRequestClock clock_{loop_};
  Notifier notifier_{loop_};
  Timer completion_timer_{loop_};
  bool is_done_ = false;
};

TEST_F(OwnRequestClockTest, TimesOutWhileTheOwnThreadIsBlocked) {
  EXPECT_FALSE(wait_for_completion([] { return false; }));
}

TEST_F(OwnRequestClockTest, OmitsTheTimeInWhichTheOwnThreadIsRunnable) {
  schedule_completion(3 * kTimeout);
  EXPECT_TRUE(wait_for_completion([] { return true; }));
}

TEST_F(OwnRequestClockTest, OmitsAPauseOfTheMount) {
  Timer pause_timer(loop_);
  pause_timer.start(1ms, [this] {
    std::this_thread::sleep_for(3 * kTimeout);
    schedule_completion(kTimeout / 5);
  });
  EXPECT_TRUE(wait_for_completion(nullptr));
}

}  // namespace
}  // namespace shoal
