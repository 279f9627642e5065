#include "base/runtime/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace shoal {

std::uint64_t read_memory_limit(const std::filesystem::path& membership_path,
                                const std::filesystem::path& cgroup_root) {
  auto min_limit = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::ifstream membership(membership_path);
  // Each line is "ID:CONTROLLERS:PATH". That of cgroup v2 names no controller.
  for (std::string id, controllers, group; std::getline(membership, id, ':') &&
                                           std::getline(membership, controllers, ':') &&
                                           std::getline(membership, group);) {
    if (!controllers.empty() && controllers != "memory") continue;
    std::filesystem::path directory = cgroup_root / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(group)) {
      directory /= component.relative_path();
      for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
        if (std::uint64_t limit = 0; std::ifstream(directory / file_name) >> limit)
          min_limit = std::min(min_limit, limit);
      }
    }
  }
  return min_limit;
}

}  // namespace shoal
