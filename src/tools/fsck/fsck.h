// Checks every invariant of a volume, which may be in use, and changes nothing. See docs/recovery.md.
#pragma once

#include "tools/admin/admin_client.h"
#include "tools/fsck/report.h"

namespace shoal {

// Fails if the configuration store, or the leader of a set, does not answer within the settle timeout.
Task<Result<FsckReport>> run_fsck(AdminClient& client, FsckOptions options = {});

}  // namespace shoal
