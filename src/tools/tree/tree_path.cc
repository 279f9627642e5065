#include "tools/tree/tree_path.h"

#include <string_view>
#include <vector>

namespace shoal::tree {

std::string TreePath::to_string() const {
  std::vector<std::string_view> names;
  for (const TreePath* level = this; !level->empty(); level = level->parent_) names.push_back(level->name_);
  std::string path;
  for (; !names.empty(); names.pop_back()) {
    if (!path.empty() && !path.ends_with('/')) path += '/';
    path += names.back();
  }
  return path;
}

}  // namespace shoal::tree
