// The first scan of a check. It counts the volume's objects, reports the faults of single records and the
// cycles of directories, and narrows every other fault down to suspect buckets.
#pragma once

#include "routing/router.h"
#include "tools/fsck/buckets.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

// Requires options.checkpoint, from whose state it continues.
Task<Result<Buckets>> run_checksum_pass(Router& router, const FsckOptions& options, FsckReport& report);
void export_checksum_pass(const Buckets& buckets, const FsckReport& report, pb::ScanState& state);

}  // namespace shoal::fsck
