#include "cluster/command_runner.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <future>

#include "base/common/check.h"

namespace shoal {
namespace {

// For the servers that a test starts without `shoal cluster up`, on whatever file system it has.
[[maybe_unused]] const int kEnvironmentResult = ::setenv("SHOAL_TEST_CLUSTER", "1", 1);

std::string read_and_close(int descriptor) {
  std::string content;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = ::read(descriptor, buffer.data(), buffer.size())) > 0;)
    content.append(buffer.data(), size);
  ::close(descriptor);
  return content;
}

}  // namespace

std::ostream& operator<<(std::ostream& stream, const CommandResult& result) {
  return stream << "exit code " << result.exit_code << "\nstdout: " << result.output
                << "\nstderr: " << result.error_output;
}

CommandResult run_shoal(const std::vector<std::string>& arguments) {
  std::array<int, 2> output_pipe{};
  std::array<int, 2> error_pipe{};
  SHOAL_CHECK(::pipe2(output_pipe.data(), O_CLOEXEC) == 0 && ::pipe2(error_pipe.data(), O_CLOEXEC) == 0);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_pipe[1], STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_pipe[1], STDERR_FILENO);
  std::vector<char*> pointers{const_cast<char*>(SHOAL_EXECUTABLE)};
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  pid_t pid = 0;
  SHOAL_CHECK(::posix_spawn(&pid, SHOAL_EXECUTABLE, &actions, nullptr, pointers.data(), environ) == 0);
  posix_spawn_file_actions_destroy(&actions);
  ::close(output_pipe[1]);
  ::close(error_pipe[1]);

  std::future<std::string> error_output = std::async(std::launch::async, read_and_close, error_pipe[0]);
  CommandResult result{.output = read_and_close(output_pipe[0]), .error_output = error_output.get()};
  int wait_status = 0;
  SHOAL_CHECK(::waitpid(pid, &wait_status, 0) == pid);
  result.exit_code = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
  return result;
}

}  // namespace shoal
