#include "posix/process_identity.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <vector>

#include "posix/id_map.h"

namespace shoal {
namespace {

constexpr const char* kNamespaceIdsVariable = "SHOAL_USE_NAMESPACE_IDS";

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

// Only such a map has every id, and so does each map of an enclosing namespace.
bool is_complete_map(const std::vector<IdRange>& id_map) {
  return !id_map.empty() && id_map.front().id_count == UINT32_MAX;
}

// A kernel without user namespaces has no such file. That of a namespace is empty until its map is written.
std::vector<IdRange> read_own_id_map(const char* map_path) {
  if (::access(map_path, F_OK) != 0 && errno == ENOENT) return {{.id_count = UINT32_MAX}};
  return read_id_map(map_path);
}

// A process sees only its parent namespace's ids, and that can be a rootless container too, whose id 0 is not
// root. So no id is translated.
Status check_host_id(const std::vector<IdRange>& id_map, std::string_view id_name, std::uint32_t id) {
  if (is_complete_map(id_map) || (id != 0 && find_outer_id(id_map, id) == id)) return {};
  return make_error(
      ErrorCode::kNotPermitted,
      "{}={} is an id of a user namespace, as in a rootless container, and may be another user's "
      "on the volume. Run with the ids that you have on the volume, as with podman "
      "--userns=keep-id, and set {}=1",
      id_name, id, kNamespaceIdsVariable);
}

bool uses_namespace_ids() {
  const char* value = std::getenv(kNamespaceIdsVariable);  // NOLINT(concurrency-mt-unsafe): never changed.
  return value != nullptr && std::string_view(value) == "1";
}

}  // namespace

Result<Caller> get_process_identity(Role role) {
  Caller caller{.uid = ::geteuid(), .gid = ::getegid(), .is_read_only = role == Role::kReadOnlyClient};
  const std::vector<IdRange> gid_map = read_own_id_map("/proc/self/gid_map");
  std::vector<gid_t> groups = get_supplementary_groups();
  if (!is_complete_map(gid_map) && std::erase(groups, kOverflowId) != 0)
    caller.may_have_unmapped_group = [gid_map](std::uint32_t gid) { return !find_outer_id(gid_map, gid); };
  if (!uses_namespace_ids()) {
    SHOAL_TRY(check_host_id(read_own_id_map("/proc/self/uid_map"), "uid", caller.uid));
    SHOAL_TRY(check_host_id(gid_map, "gid", caller.gid));
    for (const gid_t gid : groups) SHOAL_TRY(check_host_id(gid_map, "gid", gid));
  }
  caller.has_supplementary_group = [groups = std::move(groups)](std::uint32_t group_id) {
    return std::ranges::find(groups, group_id) != groups.end();
  };
  SHOAL_ASSIGN(caller.umask, read_umask());
  return role == Role::kRootSquashClient ? squash_root(caller) : caller;
}

}  // namespace shoal
