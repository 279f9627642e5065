#include "mount/procfs/thread_activity.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <fstream>

#include "base/runtime/async.h"
#include "mount/procfs/thread_inspector.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kCpuTimeCheckPeriod = 1ms;

// The result is empty for a runnable thread, and for one that the mount may not trace.
std::string read_sleeping_function(pid_t thread_id) {
  return ThreadInspector::inspect_thread(thread_id, [thread_id] {
    std::string function_name;
    std::ifstream(make_thread_file_path(thread_id, "wchan")) >> function_name;
    return function_name == "0" ? "" : function_name;
  });
}

}  // namespace

std::optional<Duration> read_cpu_time(pid_t thread_id) {
  std::int64_t time_ns = 0;
  if (!(std::ifstream(make_thread_file_path(thread_id, "schedstat")) >> time_ns)) return std::nullopt;
  return time_ns * 1ns;
}

bool has_thread_ended(pid_t thread_id) {
  return thread_id != 0 && ::kill(thread_id, 0) != 0 && errno == ESRCH;
}

bool may_be_in_direct_io(pid_t thread_id) {
  // FUSE; iomap, as in ext4 and XFS; NFS and the older block helpers; block devices.
  constexpr auto kNameParts =
      std::to_array<std::string_view>({"request_wait_answer", "dio_", "_direct_", "bio_", "blk_io_schedule"});
  const std::string function_name = read_sleeping_function(thread_id);
  return function_name.empty() || std::ranges::any_of(kNameParts, [&](std::string_view part) {
           return function_name.find(part) != std::string::npos;
         });
}

bool is_idle_outside_fuse(pid_t thread_id) {
  if (has_thread_ended(thread_id)) return true;
  const std::string function_name = read_sleeping_function(thread_id);
  return !function_name.empty() && !function_name.starts_with("request_wait_answer") &&
         function_name.find("fuse") == std::string::npos;
}

Task<std::optional<SystemCall>> find_call_unless_busy(EventLoop& loop, pid_t thread_id, Duration timeout) {
  const MonotonicTime deadline = loop.now() + timeout;
  std::optional<Duration> first_cpu_time;
  for (Duration delay = 10us;; delay = std::min(2 * delay, kCpuTimeCheckPeriod)) {
    const std::string_view text = read_system_call_text(thread_id);
    if (!text.starts_with("running") || loop.now() >= deadline) co_return parse_system_call(text);
    if (delay == kCpuTimeCheckPeriod) {
      const std::optional<Duration> cpu_time = read_cpu_time(thread_id);
      if (!first_cpu_time) first_cpu_time = cpu_time;
      if (!cpu_time || *cpu_time - first_cpu_time.value_or(0s) >= kMaxCpuTimeBeforeSleep)
        co_return std::nullopt;
    }
    co_await sleep_for(loop, delay);
  }
}

SubmissionState read_submission_state(pid_t thread_id) {
  if (read_system_call_text(thread_id).empty()) return SubmissionState::kUnknown;
  const std::string function_name = read_sleeping_function(thread_id);
  if (function_name.starts_with("request_wait_answer")) return SubmissionState::kUnknown;
  return function_name.find("fuse_direct_IO") != std::string::npos ? SubmissionState::kComplete
                                                                   : SubmissionState::kInProgress;
}

}  // namespace shoal
