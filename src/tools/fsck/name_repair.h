// Repairs the names that a revival has separated from their inodes. docs/fsck.md lists the repairs.
#pragma once

#include "tools/admin/admin_client.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

using RepairLogger = std::function<void(const std::string& message)>;

// Each repair is one transaction. None lowers a link count or frees an inode, and the volume may be in use.
// An inode that changes after its check is skipped, so the caller checks the volume afterwards.
// Once every name has a link, it lets the sets free the unlinked files from before the last revival. Fails
// with kUnavailable if concurrent changes prevent that, or a repair, until options.settle_timeout.
Task<Status> repair_names(AdminClient& client, FsckOptions options, RepairLogger log_repair);

}  // namespace shoal::fsck
