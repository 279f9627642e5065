// Resolves one path as path_resolution(7) describes, and checks search permission on each directory.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "posix/leased_directories.h"
#include "posix/name_changes.h"
#include "posix/permissions.h"

namespace shoal::posix {

enum class LastSymlink : std::uint8_t { kFollow, kNoFollow };

class PathWalker {
 public:
  // Resolves all components but the last. `client`, `caller` and any `cache` outlive the walker.
  static Task<Result<PathWalker>> walk_to_parent(Client& client, const Caller& caller, std::string_view path,
                                                 LeasedDirectories* cache = nullptr);

  // Returns no value if only the last component is missing. Following a link moves the walker to its target.
  Task<Result<std::optional<Attributes>>> find_inode(LastSymlink last_symlink);
  // As find_inode, but a missing last component is kNotFound.
  Task<Result<Attributes>> get_inode(LastSymlink last_symlink);

  // False if the path is the root or ends in "." or "..". It then denotes get_directory().
  [[nodiscard]] bool has_name() const { return !name_.empty(); }
  [[nodiscard]] bool has_trailing_slash() const { return has_trailing_slash_; }
  // Only its id and its permissions are current.
  [[nodiscard]] const Attributes& get_directory() const { return directories_.back(); }
  [[nodiscard]] Location get_location() const { return {get_directory().inode_id, name_}; }
  [[nodiscard]] Name get_name() const { return {.directory = get_directory(), .name = name_}; }

 private:
  PathWalker(Client& client, const Caller& caller, const Attributes& root, LeasedDirectories* cache)
      : client_(client), caller_(caller), cache_(cache), directories_{root} {}

  // Makes `path` the next part to resolve.
  Status push_components(std::string_view path);
  Task<Status> push_link_target(const Attributes& link);
  // Resolves the pending components, and leaves the last in name_.
  Task<Status> resolve_components();
  Task<Status> enter_directory(Location location);

  Client& client_;
  const Caller& caller_;
  LeasedDirectories* cache_;
  std::vector<Attributes> directories_;          // From the root to the current directory.
  std::vector<std::string> pending_components_;  // The next one is at the back.
  std::string name_;
  bool has_trailing_slash_ = false;
  int followed_link_count_ = 0;
};

}  // namespace shoal::posix
