// Visits the entries of a directory tree concurrently. Memory grows with the tree's depth, not with its size.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/runtime/event_loop.h"
#include "base/runtime/task.h"
#include "client/types.h"
#include "tools/tree/progress.h"
#include "tools/tree/tree_path.h"

namespace shoal::tree {

// The work on one directory. It outlives the visitors of its subdirectories, and an `entry` outlives its
// task.
class DirectoryVisitor {
 public:
  virtual ~DirectoryVisitor() = default;

  // Returns an empty page only at the end.
  virtual Task<Result<std::vector<DirectoryEntry>>> read_page() = 0;
  // For an entry of any type but a directory.
  virtual Task<Status> visit_file(const DirectoryEntry& entry) = 0;
  // Returns null to skip the subdirectory.
  virtual Task<Result<std::unique_ptr<DirectoryVisitor>>> enter_directory(const DirectoryEntry& entry) = 0;
  // Follows all visits below this directory. `is_complete` is false if one failed, or the walk has stopped.
  virtual Task<Status> leave_directory(bool is_complete) = 0;
};

// Visits `root`, an entry of `parent`, and everything below it. Errors go to `progress`, with paths that
// start with `root_path`. The task must not be cancelled; set Progress::is_stopping instead.
Task<> walk_tree(EventLoop& loop, DirectoryVisitor& parent, DirectoryEntry root, std::string root_path,
                 Progress& progress);

}  // namespace shoal::tree
