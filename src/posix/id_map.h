// The id maps of user namespaces.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace shoal {

// The kernel reports this for a user or group that the reader's namespace does not map.
constexpr std::uint32_t kOverflowId = 65534;

// One line of a map. The outer ids are the reader's, or those of the parent namespace if the reader is in the
// map's own.
struct IdRange {
  std::uint64_t first_inner_id = 0;
  std::uint64_t first_outer_id = 0;
  std::uint64_t id_count = 0;
};

// `map_path` is a uid_map or gid_map in /proc. A kernel without user namespaces has none.
std::vector<IdRange> read_id_map(const std::string& map_path);
std::optional<std::uint32_t> find_outer_id(const std::vector<IdRange>& id_map, std::uint32_t inner_id);
bool contains_outer_id(const std::vector<IdRange>& id_map, std::uint32_t outer_id);

}  // namespace shoal
