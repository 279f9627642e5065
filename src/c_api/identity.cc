#include "c_api/identity.h"

#include <algorithm>
#include <fstream>
#include <vector>

namespace shoal::c_api {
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

Result<Identity> get_process_identity(Role role) {
  Caller caller{.uid = ::geteuid(), .gid = ::getegid()};
  std::vector<gid_t> groups = get_supplementary_groups();
  if (role == Role::kRootSquashClient) {
    if (caller.is_root()) groups.clear();
    if (caller.is_root() || caller.gid == 0) caller.gid = kAnonymousId;
    if (caller.is_root()) caller.uid = kAnonymousId;
    std::erase(groups, 0);
  }
  caller.has_supplementary_group = [groups = std::move(groups)](std::uint32_t group_id) {
    return std::ranges::find(groups, group_id) != groups.end();
  };
  SHOAL_ASSIGN(const std::uint32_t umask, read_umask());
  return Identity{std::move(caller), umask, role == Role::kReadOnlyClient};
}

}  // namespace shoal::c_api
