// Loads the records of a request into the caches on other threads, so that serving it does not block the
// event loop on the disk (journal/index-prefetch.md). It changes no result.
#pragma once

#include "base/runtime/task.h"
#include "proto/set_service.pb.h"
#include "state/namespace/set_state.h"

namespace shoal {

// Returns the keys of this set's inodes that the entries among `keys` name.
std::vector<std::string> list_inode_keys(SetState& state, const std::vector<std::string>& keys);

// `request` is valid. A failed read is left for the request itself to meet.
Task<> prefetch_records(SetState& state, const pb::SetRequest& request);
// For the ranges that `request` scans, which may occupy a read thread for milliseconds.
Task<> prefetch_scans(SetState& state, const pb::SetRequest& request);

}  // namespace shoal
