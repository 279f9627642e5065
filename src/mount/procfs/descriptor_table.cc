#include "mount/procfs/descriptor_table.h"

#include <filesystem>

#include "mount/procfs/thread_status.h"

namespace shoal {

std::map<int, std::string> list_descriptor_targets(pid_t thread_id) {
  std::map<int, std::string> targets;
  std::error_code error;
  for (std::filesystem::directory_iterator link(make_thread_file_path(thread_id, "fd"), error), end;
       link != end; link.increment(error))
    targets[std::stoi(link->path().filename())] = std::filesystem::read_symlink(*link, error);
  return targets;
}

}  // namespace shoal
