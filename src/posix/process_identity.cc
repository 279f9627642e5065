#include "posix/process_identity.h"

#include <algorithm>
#include <fstream>
#include <vector>

namespace shoal {
namespace {

// umask(2) cannot read the mask without changing it for the other threads.
Result<std::uint32_t> read_umask() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (std::uint32_t mask = 0; std::sscanf(line.c_str(), "Umask: %o", &mask) == 1) return mask;
  }
  return Error{ErrorCode::kIo, "cannot read the umask from /proc/self/status"};
}

std::vector<gid_t> get_supplementary_groups() {
  std::vector<gid_t> groups(std::max(::getgroups(0, nullptr), 0));
  groups.resize(std::clamp<int>(::getgroups(groups.size(), groups.data()), 0, groups.size()));
  return groups;
}

}  // namespace

Result<Caller> get_process_identity(Role role) {
  Caller caller{.uid = ::geteuid(), .gid = ::getegid(), .is_read_only = role == Role::kReadOnlyClient};
  caller.has_supplementary_group = [groups = get_supplementary_groups()](std::uint32_t group_id) {
    return std::ranges::find(groups, group_id) != groups.end();
  };
  SHOAL_ASSIGN(caller.umask, read_umask());
  return role == Role::kRootSquashClient ? squash_root(caller) : caller;
}

}  // namespace shoal
