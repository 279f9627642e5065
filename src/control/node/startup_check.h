// The checks of a data directory that need other processes. They run before the directory is opened.
#pragma once

#include "base/runtime/task.h"
#include "control/node/directory_owner.h"

namespace shoal {

// Fails with kConflict, and changes nothing, if the directory belongs to another node or cluster, or if
// `node` is running at another address. Fails with kUnavailable if the directory suggests another cluster and
// the store cannot decide that. In every other case it needs no answer from the store.
Task<Status> verify_data_directory(Transport& transport, Disk& disk, pb::DirectoryOwner node);

}  // namespace shoal
