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

#include "base/runtime/asio_event_loop.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

int read_one_byte(void* descriptor) {
  char byte = 0;
  return static_cast<int>(::read(*static_cast<int*>(descriptor), &byte, 1));
}

TEST(PendingMovesTest, RenameIsPendingWhileItsThreadSleepsUninterruptibly) {
  constexpr NodeId kNodeId = 2;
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

  AsioEventLoop loop;
  PendingMoves moves(loop);
  moves.record_reply(kNodeId, kRootNodeId, thread_id, /*is_rename=*/true);
  EXPECT_TRUE(moves.has_pending_move(kNodeId));
  moves.record_request(thread_id);
  EXPECT_FALSE(moves.has_pending_move(kNodeId));

  EXPECT_EQ(::write(descriptors[1], "x", 1), 1);
  thread.join();
  for (const int descriptor : descriptors) ::close(descriptor);
}

}  // namespace
}  // namespace shoal
