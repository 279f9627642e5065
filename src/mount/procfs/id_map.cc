#include "mount/procfs/id_map.h"

#include <fcntl.h>

#include <vector>

#include "mount/dentries/node_table.h"
#include "mount/procfs/mount_point.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

bool contains_id(const std::string& map_path, bool is_own_namespace, std::uint32_t id) {
  const std::vector<IdRange> id_map = read_id_map(map_path);
  return is_own_namespace ? find_outer_id(id_map, id).has_value() : contains_outer_id(id_map, id);
}

}  // namespace

// A map is written only once. A kernel without user namespaces has none.
bool is_mapped_uid(std::uint32_t uid) {
  static const std::vector<IdRange> kRanges = read_id_map("/proc/self/uid_map");
  return kRanges.empty() || find_outer_id(kRanges, uid);
}

bool is_mapped_gid(std::uint32_t gid) {
  static const std::vector<IdRange> kRanges = read_id_map("/proc/self/gid_map");
  return kRanges.empty() || find_outer_id(kRanges, gid);
}

bool has_unmapped_group(const NodeState* node) {
  return node != nullptr && !is_mapped_gid(node->sent_permissions.gid);
}

bool has_capabilities_over(pid_t thread_id, std::uint32_t uid, std::uint32_t gid) {
  if (!is_visible_in_proc(thread_id) || !has_file_capabilities(thread_id)) return false;
  const FileId namespace_id = get_file_id(AT_FDCWD, make_thread_file_path(thread_id, "ns/user"));
  const bool is_own_namespace = namespace_id == get_file_id(AT_FDCWD, "/proc/self/ns/user");
  return namespace_id.first != 0 &&
         contains_id(make_thread_file_path(thread_id, "uid_map"), is_own_namespace, uid) &&
         contains_id(make_thread_file_path(thread_id, "gid_map"), is_own_namespace, gid);
}

}  // namespace shoal
