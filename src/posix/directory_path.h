// Finds the present path of a directory from its inode id.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client.h"

namespace shoal::posix {

struct PathStep {
  std::string name;
  Attributes directory;
};

// Returns the name that a directory probably has, or an empty one.
using NameHint = std::function<std::string(InodeId directory_id)>;

// Returns the steps from below the root to the directory. A directory stores only its parent's id, so a wrong
// hint costs a listing of the parent. Fails with kNotFound if the directory was removed, and with
// kStaleHandle if it or an ancestor moved during the call.
Task<Result<std::vector<PathStep>>> find_directory_path(Client& client, InodeId directory_id,
                                                        NameHint get_hint);

}  // namespace shoal::posix
