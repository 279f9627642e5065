#include "tools/cli/local_cluster/node_processes.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/runtime/file_descriptor.h"
#include "tools/cli/node/journal_check.h"
#include "tools/cli/node/pid_file.h"

namespace shoal {
namespace {

constexpr Duration kExitPollInterval = 10ms;
constexpr Duration kKillTimeout = 60s;

// Like `chattr +T`: ext4 then puts the subdirectories in different block groups, so that the syncs of
// different nodes do not wait for the same inode block (journal/library-latency.md). It is only a hint.
void set_top_directory_flag(const std::filesystem::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  int flags = 0;
  if (!directory || ::ioctl(directory.get(), FS_IOC_GETFLAGS, &flags) < 0) return;
  flags |= FS_TOPDIR_FL;
  ::ioctl(directory.get(), FS_IOC_SETFLAGS, &flags);
}

Status create_node_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path.parent_path(), error))
    set_top_directory_flag(path.parent_path());
  std::filesystem::create_directories(path, error);
  if (error) return make_system_error(error.value(), "cannot create directory " + path.string());
  return {};
}

Result<pid_t> spawn_node(const LocalNode& node) {
  SHOAL_TRY(create_node_directory(node.directory));

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_arguments = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  // The node keeps none of the caller's descriptors, or a caller that reads our output would wait for it.
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, node.get_log_path().c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, node.directory.c_str());
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  static const std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> arguments{const_cast<char*>(executable.c_str())};
  for (const std::string& argument : node.arguments) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  std::string test_cluster_variable = fmt::format("{}=1", kTestClusterVariable);
  std::vector<char*> environment{test_cluster_variable.data()};
  for (char** variable = environ; *variable != nullptr; ++variable) environment.push_back(*variable);
  environment.push_back(nullptr);
  pid_t pid = 0;
  const int error_number =
      ::posix_spawn(&pid, executable.c_str(), &actions, &attributes, arguments.data(), environment.data());
  if (error_number != 0)
    return make_system_error(error_number,
                             fmt::format("cannot start {} in {}", node.name, node.directory.string()));
  return pid;
}

std::string read_last_line(const std::filesystem::path& path) {
  constexpr std::streamoff kTailSize = 4 * kKiB;
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(file.tellg() - kTailSize, 0));
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = std::move(line);
  return last_line;
}

Error make_exit_error(const LocalNode& node, int wait_status) {
  const std::string cause = WIFSIGNALED(wait_status)
                                ? fmt::format("was ended by SIG{}", ::sigabbrev_np(WTERMSIG(wait_status)))
                                : fmt::format("exited with code {}", WEXITSTATUS(wait_status));
  return make_error(ErrorCode::kIo, "{} {}; {} ends with: {}", node.name, cause, node.get_log_path().string(),
                    read_last_line(node.get_log_path()));
}

// Returns the number of running nodes. Signal 0 only counts them.
Result<std::size_t> signal_nodes(const std::vector<LocalNode>& nodes, int signal_number) {
  std::size_t running_count = 0;
  for (const LocalNode& node : nodes) {
    SHOAL_ASSIGN(const std::optional<pid_t> pid, find_pid_file_owner(node.get_pid_path()));
    if (!pid) continue;
    ++running_count;
    if (::kill(*pid, signal_number) != 0 && errno != ESRCH) {
      return make_system_error(errno, fmt::format("cannot signal {} (pid {})", node.name, *pid));
    }
  }
  return running_count;
}

Result<bool> wait_for_exit(const std::vector<LocalNode>& nodes, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    SHOAL_ASSIGN(const std::size_t running_count, count_running_nodes(nodes));
    if (running_count == 0 || std::chrono::steady_clock::now() >= deadline) return running_count == 0;
    std::this_thread::sleep_for(kExitPollInterval);
  }
}

}  // namespace

Status NodeLauncher::start_missing_nodes() {
  // A parent may have left SIGCHLD ignored, with which waitpid reports no exit.
  std::signal(SIGCHLD, SIG_DFL);
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    pid_t& child_pid = child_pids_[index];
    if (child_pid != 0) {
      int wait_status = 0;
      if (::waitpid(child_pid, &wait_status, WNOHANG) == 0) continue;
      child_pid = 0;
      return make_exit_error(nodes_[index], wait_status);
    }
    SHOAL_ASSIGN(const std::optional<pid_t> owner, find_pid_file_owner(nodes_[index].get_pid_path()));
    if (owner) continue;
    SHOAL_ASSIGN(child_pid, spawn_node(nodes_[index]));
  }
  return {};
}

std::size_t NodeLauncher::detach() {
  const std::size_t started_count = child_pids_.size() - std::ranges::count(child_pids_, 0);
  std::ranges::fill(child_pids_, 0);
  return started_count;
}

NodeLauncher::~NodeLauncher() {
  for (const pid_t pid : child_pids_) {
    if (pid != 0) ::kill(pid, SIGKILL);
  }
  for (const pid_t pid : child_pids_) {
    if (pid != 0) ::waitpid(pid, nullptr, 0);
  }
}

Result<std::size_t> count_running_nodes(const std::vector<LocalNode>& nodes) {
  return signal_nodes(nodes, 0);
}

Result<std::size_t> stop_nodes(const std::vector<LocalNode>& nodes, Duration timeout) {
  SHOAL_ASSIGN(const std::size_t running_count, signal_nodes(nodes, SIGTERM));
  SHOAL_TRY(signal_nodes(nodes, SIGCONT));
  SHOAL_ASSIGN(bool has_exited, wait_for_exit(nodes, timeout));
  if (has_exited) return running_count;
  SHOAL_TRY(signal_nodes(nodes, SIGKILL));
  SHOAL_ASSIGN(has_exited, wait_for_exit(nodes, kKillTimeout));
  if (has_exited) return running_count;
  return make_error(ErrorCode::kTimeout, "a node is still running {} s after SIGKILL", kKillTimeout / 1s);
}

}  // namespace shoal
