#include "mount/child_process.h"

#include <spawn.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string>

#include "mount/procfs/mount_point.h"

namespace shoal {
namespace {

// In the client archive, the kernel has executed the dynamic loader itself, and so has loaded no interpreter.
// packaging/archive/launcher.c sets the variable.
const char* get_executable_path() {
  const char* launcher_path = std::getenv("SHOAL_LAUNCHER");  // NOLINT(concurrency-mt-unsafe): never changed.
  return launcher_path != nullptr && ::getauxval(AT_BASE) == 0 ? launcher_path : "/proc/self/exe";
}

}  // namespace

int spawn_child_process(std::string_view process_name, const std::array<int, 3>& descriptors,
                        pid_t* process_id) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  int descriptor_count = 0;
  for (const int descriptor : descriptors)
    ::posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor_count++);
  if (const int mount_namespace = hold_mount_namespace(); mount_namespace >= 0)
    ::posix_spawn_file_actions_adddup2(&actions, mount_namespace, descriptor_count++);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, descriptor_count);
  ::posix_spawn_file_actions_addchdir_np(&actions, "/");
  // Neither job control nor a service manager's signal to every process may stop it together with the mount.
  sigset_t all_signals;
  ::sigfillset(&all_signals);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &all_signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  std::string name(process_name);
  const std::array<char*, 2> arguments{name.data(), nullptr};
  const int error_number =
      ::posix_spawn(process_id, get_executable_path(), &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return error_number;
}

}  // namespace shoal
