// System calls in a form that suits assertions.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime/file_descriptor.h"

namespace shoal::mount_test {

using std::filesystem::path;

// Returns errno if `result` is negative, otherwise 0.
int get_errno(long result);
// Returns the errno of opening `file_path`, or 0.
int try_open(const path& file_path, int flags);

// These record a test failure if a system call fails.
FileDescriptor open_file(const path& file_path, int flags, mode_t mode = 0644);
void write_at(const FileDescriptor& file, off_t offset, std::string_view content);
void write_file(const path& file_path, std::string_view content, mode_t mode = 0644);
std::string read_content(const FileDescriptor& file);
std::string read_file(const path& file_path);
struct stat get_status(const path& file_path);
struct stat get_status(const FileDescriptor& file);
std::set<std::string> list_names(const path& directory_path);

// Returns `size` bytes that differ between seeds and between offsets.
std::string generate_content(std::size_t size, unsigned seed);

// Runs a function in a child process. The destructor kills the process if it still runs.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<int()>& function);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  void send_signal(int signal_number) const;
  // Returns once the process sleeps in the system call with `number`.
  void wait_for_system_call(long number) const;
  // Returns the function's result, or the negated number of the signal that ended the process.
  int wait_for_exit();

 private:
  pid_t process_id_;
};

// Returns the child with the lowest id, or 0.
pid_t find_child_process(pid_t parent_id);
// For a process that is not a child.
void wait_for_process_end(pid_t process_id);

struct User {
  uid_t uid = 0;
  gid_t gid = 0;
  std::vector<gid_t> supplementary_groups;
};

// Returns the errno of `system_call` in a process of `user`, or 0. Requires root.
int call_as_user(const User& user, const std::function<long()>& system_call);

}  // namespace shoal::mount_test
