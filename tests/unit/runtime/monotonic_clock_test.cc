#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>

#include <fstream>
#include <functional>

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

constexpr int kUnsupportedExitCode = 2;

int run_in_child(const std::function<int()>& body) {
  const pid_t pid = ::fork();
  if (pid == 0) std::_Exit(body());
  int wait_status = 0;
  return ::waitpid(pid, &wait_status, 0) == pid && WIFEXITED(wait_status) ? WEXITSTATUS(wait_status)
                                                                          : EXIT_FAILURE;
}

// A time namespace advances CLOCK_BOOTTIME without CLOCK_MONOTONIC, as a suspension does.
TEST(MonotonicClock, EventLoopCountsSuspendedTime) {
  const int exit_code = run_in_child([] {
    const MonotonicTime start_time = EpollEventLoop().now();
    if (::unshare(CLONE_NEWTIME) != 0) return kUnsupportedExitCode;
    std::ofstream("/proc/self/timens_offsets") << "boottime 86400 0\n";
    return run_in_child(
        [&] { return EpollEventLoop().now() - start_time >= 24h ? EXIT_SUCCESS : EXIT_FAILURE; });
  });
  if (exit_code == kUnsupportedExitCode) GTEST_SKIP() << "cannot create a time namespace";
  EXPECT_EQ(exit_code, EXIT_SUCCESS);
}

}  // namespace
}  // namespace shoal
