// Finds the files that hold the blobs which a scrub could not repair.
#pragma once

#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

// Adds one fault, with its paths, for each file that refers to one of report.unrepairable_blob_keys.
Task<Status> add_damaged_files(Router& router, std::uint32_t page_size, FsckReport& report);

}  // namespace shoal::fsck
