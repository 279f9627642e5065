#include "posix/directory_path.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace shoal::posix {
namespace {

Task<Result<std::string>> find_name(Client& client, const Attributes& directory, std::string hint) {
  const Location location{directory.parent_id, std::move(hint)};
  const Result<Resolved> resolved = co_await client.resolve(location);
  if (resolved && resolved->attributes.inode_id == directory.inode_id) co_return location.name;
  const std::unique_ptr<DirectoryStream> stream = client.open_directory(directory.parent_id);
  while (true) {
    SHOAL_CO_ASSIGN(const std::vector<DirectoryEntry> page, map_missing_inode(co_await stream->read_page()));
    if (page.empty()) co_return ErrorCode::kStaleHandle;
    const auto entry = std::ranges::find(page, directory.inode_id, &DirectoryEntry::inode_id);
    if (entry != page.end()) co_return entry->name;
  }
}

}  // namespace

Task<Result<std::vector<PathStep>>> find_directory_path(Client& client, InodeId directory_id,
                                                        NameHint get_hint) {
  std::vector<PathStep> steps;
  absl::flat_hash_set<InodeId> visited_ids;
  for (InodeId inode_id = directory_id; inode_id != client.get_root_id();
       inode_id = steps.back().directory.parent_id) {
    // A recovery can move a directory out of the project that is the root.
    if (inode_id == kRootInodeId || !visited_ids.insert(inode_id).second) co_return ErrorCode::kStaleHandle;
    const Result<Attributes> fetched = co_await client.get_attributes(inode_id);
    SHOAL_CO_ASSIGN(const Attributes directory, steps.empty() ? fetched : map_missing_inode(fetched));
    SHOAL_CO_ASSIGN(std::string name, co_await find_name(client, directory, get_hint(inode_id)));
    steps.push_back({std::move(name), directory});
  }
  std::ranges::reverse(steps);
  co_return steps;
}

}  // namespace shoal::posix
