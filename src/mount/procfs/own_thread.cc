#include "mount/procfs/own_thread.h"

#include <sys/syscall.h>

#include <filesystem>
#include <fstream>

namespace shoal {

std::string get_own_thread_directory() {
  std::error_code error;
  thread_local const std::string kDirectory =
      "/proc" / std::filesystem::read_symlink("/proc/thread-self", error);
  return kDirectory;
}

bool is_thread_sleeping(const std::string& thread_directory) {
  std::ifstream file(thread_directory + "/status");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("State:")) return line.starts_with("State:\tD") || line.starts_with("State:\tS");
  }
  return false;
}

bool may_wait_for_caller(const std::string& thread_directory) {
  if (!is_thread_sleeping(thread_directory)) return false;
  std::string number = "unknown";
  std::ifstream(thread_directory + "/syscall") >> number;
  return number != "running" && number != std::to_string(SYS_open_tree) &&
         number != std::to_string(SYS_close);
}

}  // namespace shoal
