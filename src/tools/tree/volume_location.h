// A name in a volume, with the user on whose behalf an operation on its tree runs.
#pragma once

#include <optional>
#include <string>

#include "posix/name_changes.h"

namespace shoal::tree {

// The name by which a directory is an entry of itself, for a path that ends in no name.
constexpr std::string_view kOwnName = ".";

struct VolumeLocation {
  Client& client;
  const Caller& caller;
  Attributes directory;
  std::string name;  // Of an entry of `directory`, or kOwnName.
};

// Follows the symbolic links in all components but the last, even if `path` ends in a slash.
Task<Result<VolumeLocation>> resolve_volume_path(Client& client, const Caller& caller, std::string path);

// Checks search permission. `name` may be kOwnName.
Task<Result<Attributes>> look_up_entry(Client& client, const Caller& caller, const Attributes& directory,
                                       std::string name);
Task<Result<DirectoryEntry>> look_up_entry(const VolumeLocation& location);

// Checks read and search permission.
Task<Result<Attributes>> authorize_listing(Client& client, const Caller& caller, InodeId directory_id);

// True if `location` is the directory `ancestor_id`, or is below it.
Task<Result<bool>> is_in_tree(const VolumeLocation& location, InodeId ancestor_id);

}  // namespace shoal::tree
