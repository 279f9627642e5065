#include "mount/init_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/runtime/signals.h"

namespace shoal {
namespace {

constexpr int kSignalExitCodeBase = 128;

// `signals` must be blocked. Reaps every child, and forwards the other signals to `child_id`.
int wait_for_child(pid_t child_id, const sigset_t& signals) {
  while (true) {
    const int signal_number = ::sigwaitinfo(&signals, nullptr);
    if (signal_number > 0 && signal_number != SIGCHLD) ::kill(child_id, signal_number);
    int status = 0;
    for (pid_t ended_id = 0; (ended_id = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended_id == child_id)
        return WIFSIGNALED(status) ? kSignalExitCodeBase + WTERMSIG(status) : WEXITSTATUS(status);
    }
  }
}

// On success it returns only in the child.
Status fork_and_wait(const sigset_t& signals, bool waits_for_orphans) {
  const pid_t child_id = ::fork();
  if (child_id < 0) return make_system_error(errno, "fork");
  if (child_id == 0) return {};
  const int exit_code = wait_for_child(child_id, signals);
  while (waits_for_orphans && ::wait(nullptr) > 0) continue;
  ::_exit(exit_code);
}

}  // namespace

Status fork_from_init_process() {
  // A parent may have left SIGCHLD ignored, with which waitpid reports no exit.
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGCHLD, SIGTERM, SIGINT}) ::sigaddset(&signals, signal_number);
  // Unlike process 1, the subreaper is not immune to other signals, and its death would end the container.
  const BlockedSignalsScope blocked_signals;
  // Process 1 also inherits unrelated processes, which may never end. A subreaper inherits only the mount's.
  SHOAL_TRY(fork_and_wait(signals, /*waits_for_orphans=*/false));
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  return fork_and_wait(signals, /*waits_for_orphans=*/true);
}

}  // namespace shoal
