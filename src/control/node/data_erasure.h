// Erases the data of a replica that its group has removed.
#pragma once

#include "base/runtime/disk.h"
#include "base/runtime/task.h"
#include "storage/index/index.h"

namespace shoal {

// Requires that the storage engine is destroyed. Waits for the jobs that it submitted.
Task<Status> erase_replica_data(EventLoop& loop, Disk& disk, IndexFactory& index_factory);

}  // namespace shoal
