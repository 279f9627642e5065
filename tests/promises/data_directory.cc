#include "promises/data_directory.h"

#include <fstream>
#include <sstream>
#include <vector>

namespace shoal::promises {

namespace fs = std::filesystem;

void restore_in_place(const fs::path& copy, const fs::path& directory) {
  const std::vector<fs::path> paths(fs::recursive_directory_iterator(directory), {});
  for (const fs::path& path : paths) {
    if (!fs::exists(copy / path.lexically_relative(directory))) fs::remove_all(path);
  }
  fs::copy(copy, directory, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
}

std::map<fs::path, std::size_t> hash_files(const fs::path& directory) {
  std::map<fs::path, std::size_t> hashes;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    std::ostringstream content;
    content << std::ifstream(entry.path(), std::ios::binary).rdbuf();
    hashes[entry.path().lexically_relative(directory)] = std::hash<std::string_view>()(content.view());
  }
  return hashes;
}

}  // namespace shoal::promises
