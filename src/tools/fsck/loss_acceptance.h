// Ends the errors of the files that a recovery has found damaged.
#pragma once

#include <functional>

#include "tools/admin/admin_client.h"

namespace shoal::fsck {

// `is_removed` is true for the name of a lost inode, and false for a suspect file.
using AcceptanceLogger = std::function<void(const std::string& path, bool is_removed)>;

// At and below each of `paths`, makes suspect files readable as they are, and removes the names of lost
// inodes. A path starts at the root of the volume. Symbolic links are not followed.
Task<Status> accept_losses(AdminClient& admin, std::vector<std::string> paths, Duration request_timeout,
                           AcceptanceLogger log_acceptance);

}  // namespace shoal::fsck
