// Runs some tests in new PID and mount namespaces, if the process may create them:
// - A rename waits only 1 s for the other mount's scan of /proc, which must not include a busy host.
// - A lazily unmounted file system stays reachable if another program has copied the mount namespace.
// The other tests stay in the host's namespaces, whose process ids the kernel's log uses.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/common/check.h"

namespace {

// Returns only in a new child. The caller reaps its children, and exits with the status of that one.
void continue_in_child() {
  const pid_t child_id = ::fork();
  SHOAL_CHECK(child_id >= 0, "fork failed: errno={}", errno);
  if (child_id == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    return;
  }
  int status = 0;
  while (::wait(&status) != child_id) continue;
  ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

// This namespace's copy of another program's mount would keep that mount's process from exiting.
void detach_inherited_mounts() {
  std::stringstream mounts;
  mounts << std::ifstream("/proc/self/mounts").rdbuf();
  for (std::string source, mount_point, type, rest;
       mounts >> source >> mount_point >> type && std::getline(mounts, rest);) {
    if (type.ends_with(".shoal")) ::umount2(mount_point.c_str(), MNT_DETACH);
  }
}

void enter_new_namespaces() {
  if (::unshare(CLONE_NEWPID | CLONE_NEWNS) != 0) return;
  SHOAL_CHECK(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0,
              "cannot make the mounts private: errno={}", errno);
  detach_inherited_mounts();
  continue_in_child();
  SHOAL_CHECK(::mount("proc", "/proc", "proc", 0, nullptr) == 0, "cannot mount /proc: errno={}", errno);
  // Process 1 stays behind, because it has to reap the daemons.
  continue_in_child();
}

bool needs_new_namespaces(const std::string& filter) {
  return filter.starts_with("DirectoryMoveTest.") || filter.starts_with("PermissionRaceTest.") ||
         filter.find("AfterALazyUnmount") != std::string::npos;
}

}  // namespace

int main(int argument_count, char** arguments) {
  testing::InitGoogleMock(&argument_count, arguments);
  if (needs_new_namespaces(GTEST_FLAG_GET(filter))) enter_new_namespaces();
  return RUN_ALL_TESTS();
}
