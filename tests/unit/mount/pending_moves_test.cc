#include "mount/dentries/pending_moves.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>
#include <vector>

#include "base/runtime/epoll_event_loop.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

int read_one_byte(void* descriptor) {
  char byte = 0;
  return static_cast<int>(::read(*static_cast<int*>(descriptor), &byte, 1));
}

class PendingMovesTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeId = 2;

  EpollEventLoop loop_;
  KernelCaller kernel_{loop_};
  NodeTable nodes_;
  ReplyTracker replies_{loop_, kernel_, nodes_};
  PendingMoves moves_{replies_};
};

TEST_F(PendingMovesTest, SleepProvesNothingBeforeTheReplyIsSent) {
  std::atomic<pid_t> thread_id = 0;
  std::atomic<bool> may_exit = false;
  const std::jthread thread([&] {
    thread_id = ::gettid();
    may_exit.wait(false);
  });
  while (!has_applied_reply(thread_id)) std::this_thread::sleep_for(1ms);
  moves_.record_reply(kNodeId, {kRootNodeId, "name"}, thread_id);
  EXPECT_TRUE(moves_.has_pending_move(kNodeId));
  replies_.record_sent_reply(thread_id);
  EXPECT_FALSE(moves_.has_pending_move(kNodeId));
  may_exit = true;
  may_exit.notify_one();
}

TEST_F(PendingMovesTest, OwnLookupProvesOnlyAMoveToItsLocation) {
  moves_.record_reply(kNodeId, {kRootNodeId, "name"}, /*thread_id=*/0);
  moves_.record_own_lookup(kNodeId, {kRootNodeId, "other"}, MonotonicTime::max());
  EXPECT_TRUE(moves_.has_pending_move(kNodeId));
  moves_.record_own_lookup(kNodeId, {kRootNodeId, "name"}, MonotonicTime::max());
  EXPECT_FALSE(moves_.has_pending_move(kNodeId));
}

TEST_F(PendingMovesTest, RenameIsPendingWhileItsThreadSleepsUninterruptibly) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe(descriptors.data()), 0);
  std::atomic<pid_t> thread_id = 0;
  std::thread thread([&] {
    std::vector<char> stack(std::size_t{1} << 20);
    thread_id = ::gettid();
    // CLONE_VFORK keeps this thread in state D until the child exits.
    ::waitpid(::clone(read_one_byte, stack.data() + stack.size(), CLONE_VFORK | SIGCHLD, descriptors.data()),
              nullptr, 0);
  });
  while (!is_uninterruptible(thread_id)) std::this_thread::sleep_for(1ms);

  moves_.record_reply(kNodeId, {kRootNodeId, "name"}, thread_id);
  replies_.record_sent_reply(thread_id);
  EXPECT_TRUE(moves_.has_pending_move(kNodeId));
  replies_.record_request(thread_id);
  EXPECT_FALSE(moves_.has_pending_move(kNodeId));

  EXPECT_EQ(::write(descriptors[1], "x", 1), 1);
  thread.join();
  for (const int descriptor : descriptors) ::close(descriptor);
}

}  // namespace
}  // namespace shoal
