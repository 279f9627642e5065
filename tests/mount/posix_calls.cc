#include "mount/posix_calls.h"

#include <fmt/format.h>
#include <grp.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <random>
#include <thread>

namespace shoal::mount_test {

int get_errno(long result) { return result < 0 ? errno : 0; }

int try_open(const path& file_path, int flags) {
  const FileDescriptor file(::open(file_path.c_str(), flags | O_CLOEXEC, 0644));
  return get_errno(file.get());
}

FileDescriptor open_file(const path& file_path, int flags, mode_t mode) {
  FileDescriptor file(::open(file_path.c_str(), flags | O_CLOEXEC, mode));
  EXPECT_EQ(get_errno(file.get()), 0) << file_path;
  return file;
}

void write_at(const FileDescriptor& file, off_t offset, std::string_view content) {
  EXPECT_EQ(::pwrite(file.get(), content.data(), content.size(), offset), content.size()) << errno;
}

void write_file(const path& file_path, std::string_view content, mode_t mode) {
  write_at(open_file(file_path, O_WRONLY | O_CREAT | O_TRUNC, mode), 0, content);
}

std::string read_content(const FileDescriptor& file) {
  std::string content;
  std::string buffer(300'000, '\0');
  while (true) {
    const ssize_t size = ::pread(file.get(), buffer.data(), buffer.size(), std::ssize(content));
    EXPECT_EQ(get_errno(size), 0);
    if (size <= 0) return content;
    content.append(buffer, 0, size);
  }
}

std::string read_file(const path& file_path) { return read_content(open_file(file_path, O_RDONLY)); }

struct stat get_status(const path& file_path) {
  struct stat status = {};
  EXPECT_EQ(get_errno(::lstat(file_path.c_str(), &status)), 0) << file_path;
  return status;
}

struct stat get_status(const FileDescriptor& file) {
  struct stat status = {};
  EXPECT_EQ(get_errno(::fstat(file.get(), &status)), 0);
  return status;
}

std::set<std::string> list_names(const path& directory_path) {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory_path)) {
    EXPECT_TRUE(names.insert(entry.path().filename()).second) << entry.path();
  }
  return names;
}

std::string generate_content(std::size_t size, unsigned seed) {
  std::mt19937 generator(seed);
  std::string content(size, '\0');
  for (char& byte : content) byte = static_cast<char>(generator());
  return content;
}

ChildProcess::ChildProcess(const std::function<int()>& function) : process_id_(::fork()) {
  if (process_id_ == 0) ::_exit(function());
  EXPECT_GT(process_id_, 0);
}

ChildProcess::~ChildProcess() {
  if (process_id_ <= 0) return;
  send_signal(SIGKILL);
  wait_for_exit();
}

void ChildProcess::send_signal(int signal_number) const {
  if (process_id_ > 0) ::kill(process_id_, signal_number);
}

void ChildProcess::wait_for_system_call(long number) const {
  const std::string prefix = fmt::format("{} ", number);
  while (!read_file(fmt::format("/proc/{}/syscall", process_id_)).starts_with(prefix)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

int ChildProcess::wait_for_exit() {
  int status = 0;
  ::waitpid(std::exchange(process_id_, 0), &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

// A zombie has no command line.
pid_t find_child_process(pid_t parent_id) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::ifstream status(entry.path() / "stat");
    pid_t process_id = 0;
    pid_t actual_parent_id = 0;
    std::string field;
    if (status >> process_id >> field >> field >> actual_parent_id && actual_parent_id == parent_id)
      return process_id;
  }
  return 0;
}

void wait_for_process_end(pid_t process_id) {
  while (std::ifstream(fmt::format("/proc/{}/cmdline", process_id)).get() != EOF) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

int call_as_user(const User& user, const std::function<long()>& system_call) {
  return ChildProcess([&] {
           if (::setgroups(user.supplementary_groups.size(), user.supplementary_groups.data()) != 0 ||
               ::setgid(user.gid) != 0 || ::setuid(user.uid) != 0) {
             std::abort();
           }
           return get_errno(system_call());
         })
      .wait_for_exit();
}

}  // namespace shoal::mount_test
