// Has the leaders test many inodes against a filter, so that only the attributes of the matches are sent.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "routing/router.h"

namespace shoal {

// An inode is rejected only if a leader has said so. It is then in neither member.
struct InodeSelection {
  absl::flat_hash_map<InodeId, std::unique_ptr<pb::Attributes>> matches;
  std::vector<InodeId> undecided_ids;
};

// Asks the owners once about the undecided inodes, at most kMaxBatchItemCount. `request` is a
// get_many_attributes or the batch of a read_snapshot, without inode ids.
Task<Status> decide_inodes(Router& router, const pb::SetRequest& request, InodeSelection& selection);

// For the live tree. An inode that is missing, locked or leased to a writer stays undecided.
Task<Result<InodeSelection>> select_inodes(Router& router, std::vector<InodeId> inode_ids,
                                           const pb::InodeFilter& filter);

}  // namespace shoal
