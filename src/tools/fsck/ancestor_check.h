// Finds cycles of parent ids. If each directory has one entry, in its parent, and that parent exists, then
// a cycle is the only way for a directory to be unreachable from the root.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "routing/router.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

class AncestorCheck {
 public:
  AncestorCheck(Router& router, std::size_t max_cache_size, FsckReport& report)
      : router_(router), max_cache_size_(max_cache_size), report_(report) {}

  // Reports each cycle once.
  Task<Status> check_ancestors(InodeId directory_id);

 private:
  using ChangeTimes = std::map<InodeId, std::int64_t>;

  // Follows parent ids up to a checked or missing directory. Returns the directories of the cycle that it
  // runs into, if any.
  Task<Result<ChangeTimes>> find_cycle(InodeId directory_id);

  Router& router_;
  std::size_t max_cache_size_;
  FsckReport& report_;
  absl::flat_hash_set<InodeId> checked_ids_;
};

}  // namespace shoal::fsck
