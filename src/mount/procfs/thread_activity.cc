#include "mount/procfs/thread_activity.h"

#include <cerrno>
#include <csignal>
#include <fstream>

#include "mount/procfs/thread_status.h"

namespace shoal {

bool is_idle_outside_fuse(pid_t thread_id) {
  if (thread_id != 0 && ::kill(thread_id, 0) != 0 && errno == ESRCH) return true;
  if (!is_visible_in_proc(thread_id)) return false;
  // It is "0" for a runnable thread, and for one that the mount may not trace.
  std::string function_name;
  std::ifstream(make_thread_file_path(thread_id, "wchan")) >> function_name;
  return !function_name.empty() && function_name != "0" &&
         !function_name.starts_with("request_wait_answer") && function_name.find("fuse") == std::string::npos;
}

std::optional<Duration> read_cpu_time(pid_t thread_id) {
  std::int64_t time_ns = 0;
  if (!is_visible_in_proc(thread_id) ||
      !(std::ifstream(make_thread_file_path(thread_id, "schedstat")) >> time_ns))
    return std::nullopt;
  return time_ns * 1ns;
}

}  // namespace shoal
