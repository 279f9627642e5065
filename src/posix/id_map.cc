#include "posix/id_map.h"

#include <algorithm>
#include <fstream>

namespace shoal {

std::vector<IdRange> read_id_map(const std::string& map_path) {
  std::vector<IdRange> id_map;
  std::ifstream text(map_path);
  for (IdRange range; text >> range.first_inner_id >> range.first_outer_id >> range.id_count;)
    id_map.push_back(range);
  return id_map;
}

std::optional<std::uint32_t> find_outer_id(const std::vector<IdRange>& id_map, std::uint32_t inner_id) {
  for (const IdRange& range : id_map) {
    if (inner_id - range.first_inner_id < range.id_count)
      return range.first_outer_id + (inner_id - range.first_inner_id);
  }
  return std::nullopt;
}

bool contains_outer_id(const std::vector<IdRange>& id_map, std::uint32_t outer_id) {
  return std::ranges::any_of(
      id_map, [outer_id](const IdRange& range) { return outer_id - range.first_outer_id < range.id_count; });
}

}  // namespace shoal
