#include "mount/procfs/write_call_count.h"

#include <fstream>

#include "mount/procfs/thread_status.h"

namespace shoal {

std::optional<std::uint64_t> read_write_call_count(pid_t thread_id) {
  std::ifstream counters(make_thread_file_path(thread_id, "io"));
  std::uint64_t count = 0;
  for (std::string label; counters >> label >> count;) {
    if (label == "syscw:") return count;
  }
  return std::nullopt;
}

}  // namespace shoal
