#include "promises/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "promises/record.h"

namespace shoal::promises {

Status wait_until(Duration timeout, std::string_view description, const std::function<bool()>& condition) {
  const Duration deadline = get_record_time() + timeout;
  while (!condition()) {
    if (get_record_time() > deadline)
      return make_error(ErrorCode::kTimeout, "timeout while waiting for {}", description);
    std::this_thread::sleep_for(20ms);
  }
  return {};
}

bool is_process_running(pid_t pid) {
  std::error_code error;
  return !std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error).empty();
}

ChildProcess::ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& output_path,
                           const std::filesystem::path& error_path)
    : command_(fmt::format("{}", fmt::join(arguments, " "))) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output_path.c_str(), kFlags, 0644);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, error_path.c_str(), kFlags, 0644);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  if (posix_spawnp(&pid_, pointers[0], &actions, nullptr, pointers.data(), environ) != 0) pid_ = 0;
  posix_spawn_file_actions_destroy(&actions);
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  if (pid_ != 0) waitpid(pid_, nullptr, 0);
}

void ChildProcess::send_signal(int signal_number) const {
  if (pid_ != 0) kill(pid_, signal_number);
}

Status ChildProcess::wait_for_success(Duration timeout) {
  if (pid_ == 0) return make_error(ErrorCode::kIo, "cannot start: {}", command_);
  int wait_status = 0;
  SHOAL_TRY(wait_until(timeout, command_, [&] { return waitpid(pid_, &wait_status, WNOHANG) == pid_; }));
  pid_ = 0;
  if (wait_status != 0) return make_error(ErrorCode::kIo, "wait_status={:#x}: {}", wait_status, command_);
  return {};
}

}  // namespace shoal::promises
