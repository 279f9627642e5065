// Finds the paths of the files and directories that have faults.
#pragma once

#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

// Sets Fault::paths. Takes one more scan, unless no listed fault has an inode_id.
Task<Status> add_fault_paths(Router& router, std::uint32_t page_size, FsckReport& report);

}  // namespace shoal::fsck
