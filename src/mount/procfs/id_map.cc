#include "mount/procfs/id_map.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "mount/dentries/node_table.h"
#include "mount/procfs/mount_point.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

struct IdRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// The second column has the reader's ids, unless the reader is in the map's own namespace.
std::vector<IdRange> read_id_ranges(const std::string& map_path, bool is_own_namespace) {
  std::vector<IdRange> ranges;
  std::ifstream text(map_path);
  for (std::uint64_t inner_id = 0, outer_id = 0, id_count = 0; text >> inner_id >> outer_id >> id_count;) {
    const std::uint64_t first_id = is_own_namespace ? inner_id : outer_id;
    ranges.push_back({first_id, first_id + id_count});
  }
  return ranges;
}

bool contains_id(const std::vector<IdRange>& ranges, std::uint32_t id) {
  return std::ranges::any_of(ranges,
                             [id](const IdRange& range) { return id >= range.begin && id < range.end; });
}

}  // namespace

// A map is written only once. A kernel without user namespaces has none.
bool is_mapped_uid(std::uint32_t uid) {
  static const std::vector<IdRange> kRanges = read_id_ranges("/proc/self/uid_map", /*is_own_namespace=*/true);
  return kRanges.empty() || contains_id(kRanges, uid);
}

bool is_mapped_gid(std::uint32_t gid) {
  static const std::vector<IdRange> kRanges = read_id_ranges("/proc/self/gid_map", /*is_own_namespace=*/true);
  return kRanges.empty() || contains_id(kRanges, gid);
}

bool has_unmapped_group(const NodeState* node) {
  return node != nullptr && !is_mapped_gid(node->sent_permissions.gid);
}

bool has_capabilities_over(pid_t thread_id, std::uint32_t uid, std::uint32_t gid) {
  if (!is_visible_in_proc(thread_id) || !has_file_capabilities(thread_id)) return false;
  const FileId namespace_id = get_file_id(AT_FDCWD, make_thread_file_path(thread_id, "ns/user"));
  const bool is_own_namespace = namespace_id == get_file_id(AT_FDCWD, "/proc/self/ns/user");
  return namespace_id.first != 0 &&
         contains_id(read_id_ranges(make_thread_file_path(thread_id, "uid_map"), is_own_namespace), uid) &&
         contains_id(read_id_ranges(make_thread_file_path(thread_id, "gid_map"), is_own_namespace), gid);
}

}  // namespace shoal
