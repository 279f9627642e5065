#include "mount/procfs/write_call_count.h"

#include <fstream>

#include "mount/procfs/thread_inspector.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

std::optional<std::uint64_t> read_io_counter(pid_t thread_id, std::string_view expected_label) {
  return ThreadInspector::inspect_thread(thread_id, [=]() -> std::optional<std::uint64_t> {
    std::ifstream counters(make_thread_file_path(thread_id, "io"));
    std::uint64_t count = 0;
    for (std::string label; counters >> label >> count;) {
      if (label == expected_label) return count;
    }
    return std::nullopt;
  });
}

}  // namespace

std::optional<std::uint64_t> read_write_call_count(pid_t thread_id) {
  return read_io_counter(thread_id, "syscw:");
}

std::optional<std::uint64_t> read_read_call_count(pid_t thread_id) {
  return read_io_counter(thread_id, "syscr:");
}

}  // namespace shoal
