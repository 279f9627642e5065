// Ends the errors of the files that a recovery has found damaged.
#pragma once

#include <functional>

#include "tools/admin/admin_client.h"

namespace shoal::fsck {

enum class AcceptanceKind : std::uint8_t {
  kClearedMark,         // Of a file.
  kClearedProjectMark,  // Of a project below a given path.
  kClearedOnlyProject,  // The mark of a project whose files were skipped.
  kRemovedName,         // Of a lost inode.
};

using AcceptanceLogger = std::function<void(const std::string& path, AcceptanceKind kind)>;

// At and below each of `paths`, makes suspect files readable as they are, and removes the names of lost
// inodes. A path starts at the root of the volume. Symbolic links are not followed. Also clears the marks
// of projects. For a path that is the root of a marked project, it does only that, and only after
// everything else has succeeded, since a repeated call would accept the project's files.
Task<Status> accept_losses(AdminClient& admin, std::vector<std::string> paths, Duration request_timeout,
                           AcceptanceLogger log_acceptance);

}  // namespace shoal::fsck
