// The first scan of a check. It counts the volume's objects, reports the faults of single records and the
// cycles of directories, and narrows every other fault down to suspect buckets.
#pragma once

#include "admin/fsck/buckets.h"
#include "admin/fsck/report.h"
#include "routing/router.h"

namespace shoal::fsck {

Task<Result<Buckets>> run_checksum_pass(Router& router, const FsckOptions& options, Timestamp revived_at,
                                        FsckReport& report);

}  // namespace shoal::fsck
