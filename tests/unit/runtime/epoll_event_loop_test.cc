#include "base/runtime/epoll_event_loop.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <functional>
#include <future>
#include <thread>

#include "base/common/check.h"
#include "base/runtime/event_loop_thread.h"
#include "base/runtime/file_descriptor.h"
#include "base/runtime/loop_usage.h"
#include "support/wait_until.h"

namespace shoal {
namespace {

struct SocketPair {
  SocketPair() {
    std::array<int, 2> descriptors{};
    SHOAL_CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0);
    local = FileDescriptor(descriptors[0]);
    remote = FileDescriptor(descriptors[1]);
  }

  void write_remote(std::string_view text) const {
    SHOAL_CHECK(::write(remote.get(), text.data(), text.size()) > 0);
  }

  void read_byte(std::string& output) const {
    char byte = 0;
    if (::read(local.get(), &byte, 1) == 1) output += byte;
  }

  FileDescriptor local;
  FileDescriptor remote;
};

class EpollEventLoopTest : public ::testing::Test {
 protected:
  Callback record_event(char event) {
    return [this, event] { events_ += event; };
  }
  [[nodiscard]] bool wait_until_events(std::string_view expected) {
    return wait_until(loop_, [&] { return events_.size() >= expected.size(); }) && events_ == expected;
  }

  EpollEventLoop loop_;
  SocketPair sockets_;
  std::string events_;
};

TEST_F(EpollEventLoopTest, DeferRunsAfterReadyInputAndPostedCallbacks) {
  const auto watch = loop_.watch_descriptor(sockets_.local.get(), [this] { sockets_.read_byte(events_); });
  loop_.defer(record_event('d'));
  loop_.post([this] { loop_.post(record_event('2')); });
  loop_.post(record_event('1'));
  sockets_.write_remote("i");
  EXPECT_TRUE(wait_until_events("i12d")) << events_;
}

TEST_F(EpollEventLoopTest, NoPhaseStarvesAnother) {
  const std::function<void()> post_again = [&] { loop_.post(post_again); };
  const std::function<void()> defer_again = [&] { loop_.defer(defer_again); };
  const std::function<void()> start_timer_again = [&] { loop_.start_timer(0s, start_timer_again); };
  int read_count = 0;
  const auto watch = loop_.watch_descriptor(sockets_.local.get(), [&read_count] { ++read_count; });
  sockets_.write_remote("never read");
  post_again();
  defer_again();
  start_timer_again();
  loop_.start_timer(1ms, [this] { loop_.defer(record_event('d')); });
  EXPECT_TRUE(wait_until(loop_, [&] { return events_ == "d" && read_count > 100; }));
}

TEST_F(EpollEventLoopTest, TimersFireInOrderAndNeverEarly) {
  const MonotonicTime start_time = loop_.now();
  loop_.start_timer(Duration::max(), record_event('x'));
  loop_.start_timer(-1s, record_event('1'));
  loop_.start_timer(10ms, record_event('2'));
  loop_.start_timer(10ms, record_event('3'));
  const TimerId timer_id = loop_.start_timer(5ms, record_event('x'));
  loop_.cancel_timer(timer_id);
  loop_.cancel_timer(timer_id);
  EXPECT_TRUE(wait_until_events("123")) << events_;
  EXPECT_GE(loop_.now() - start_time, 10ms);
}

// Some deadlines pass between the loop's check for expired timers and its arming of the kernel timer.
// tests/CMakeLists.txt also runs this test under libfaketime.
TEST(WakeupTimerTest, FiresForDeadlineThatPassesBeforeTheLoopBlocks) {
  std::promise<void> finished;
  std::function<void(Duration)> start_next_timer;
  EventLoopThread thread("timer-test", nullptr);
  start_next_timer = [&](Duration delay) {
    if (delay > 20us) return finished.set_value();
    thread.get_loop().start_timer(delay, [&, delay] { start_next_timer(delay + 20ns); });
  };
  thread.get_loop().post_from_other_thread([&] { start_next_timer(0ns); });
  EXPECT_EQ(finished.get_future().wait_for(20s), std::future_status::ready);
}

TEST_F(EpollEventLoopTest, TimerCanCancelAnotherExpiredTimer) {
  Timer second_timer(loop_);
  loop_.start_timer(0s, [&second_timer] { second_timer.cancel(); });
  second_timer.start(0s, record_event('x'));
  loop_.start_timer(0s, record_event('1'));
  EXPECT_TRUE(wait_until_events("1")) << events_;
}

TEST_F(EpollEventLoopTest, TimerOfAnInputCallbackRunsAfterTheDeferredOutput) {
  const auto watch = loop_.watch_descriptor(sockets_.local.get(), [this] {
    sockets_.read_byte(events_);
    loop_.start_timer(0s, record_event('t'));
    loop_.defer(record_event('d'));
  });
  sockets_.write_remote("i");
  EXPECT_TRUE(wait_until_events("idt")) << events_;
}

TEST_F(EpollEventLoopTest, WatchIsLevelTriggeredAndCanBeSuspended) {
  const auto watch = loop_.watch_descriptor(sockets_.local.get(), [this] { sockets_.read_byte(events_); });
  watch->set_read_enabled(false);
  sockets_.write_remote("abc");
  watch->wait_writable(record_event('w'));
  loop_.run_until_complete(sleep_for(loop_, 10ms));
  EXPECT_TRUE(wait_until_events("w")) << events_;
  watch->set_read_enabled(true);
  EXPECT_TRUE(wait_until_events("wabc")) << events_;
}

TEST_F(EpollEventLoopTest, SuspendedWatchIgnoresHangupUntilResumed) {
  const auto watch = loop_.watch_descriptor(sockets_.local.get(), record_event('r'));
  watch->set_read_enabled(false);
  sockets_.remote = {};
  const Duration start_cpu_time = sample_loop_usage(loop_).cpu_time;
  loop_.run_until_complete(sleep_for(loop_, 200ms));
  EXPECT_LT(sample_loop_usage(loop_).cpu_time - start_cpu_time, 50ms) << "the loop must block";
  EXPECT_EQ(events_, "");
  watch->set_read_enabled(true);
  EXPECT_TRUE(wait_until(loop_, [&] { return !events_.empty(); }));
}

TEST_F(EpollEventLoopTest, CallbackCanDestroyReadyWatches) {
  const SocketPair other_sockets;
  std::vector<std::unique_ptr<DescriptorWatch>> watches;
  for (const SocketPair* sockets : {&std::as_const(sockets_), &other_sockets}) {
    sockets->write_remote("a");
    watches.push_back(loop_.watch_descriptor(sockets->local.get(), [&] {
      watches.clear();
      loop_.defer(record_event('1'));
    }));
  }
  EXPECT_TRUE(wait_until_events("1")) << events_;
  sockets_.read_byte(events_);
  EXPECT_EQ(events_, "1a") << "the descriptor must stay open";
}

TEST_F(EpollEventLoopTest, OtherThreadsCanPostAndStop) {
  constexpr int kPostCount = 10000;
  int run_count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < kPostCount; ++index) {
      loop_.post_from_other_thread([&run_count, index] { EXPECT_EQ(run_count++, index); });
    }
    loop_.stop();
  });
  loop_.run();
  EXPECT_EQ(run_count, kPostCount);
}

TEST_F(EpollEventLoopTest, TerminationHandlerRunsForEachSignal) {
  loop_.set_termination_handler(record_event('s'));
  std::raise(SIGTERM);
  EXPECT_TRUE(wait_until_events("s"));
  std::raise(SIGINT);
  EXPECT_TRUE(wait_until_events("ss"));
}

TEST_F(EpollEventLoopTest, EachLoopWithTerminationHandlerReceivesTheSignal) {
  loop_.set_termination_handler(record_event('1'));
  {
    EpollEventLoop other_loop;
    other_loop.set_termination_handler(record_event('2'));
    std::raise(SIGTERM);
    EXPECT_TRUE(wait_until(other_loop, [&] { return events_ == "2"; }));
  }
  std::raise(SIGTERM);
  EXPECT_TRUE(wait_until_events("211")) << events_;
}

TEST(EpollEventLoopDestructionTest, DestroysCallbacksThatUseTheLoop) {
  std::weak_ptr<Timer> weak_timer;
  {
    EpollEventLoop loop;
    const auto timer = std::make_shared<Timer>(loop);
    weak_timer = timer;
    timer->start(1h, [] { FAIL(); });
    loop.post_from_other_thread([timer] { FAIL(); });
    loop.defer([timer] { FAIL(); });
  }
  EXPECT_TRUE(weak_timer.expired());
}

}  // namespace
}  // namespace shoal
