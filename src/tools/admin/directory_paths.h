// Finds the paths of directories from their ids. A directory records its parent but not its name, so the name
// is searched among the parent's entries: once for all children of a parent, and again only after a rename.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "routing/router.h"

namespace shoal {

class DirectoryPathFinder {
 public:
  explicit DirectoryPathFinder(Router& router) : router_(router) {}

  // Omits a directory that was removed, needs one of `unavailable_set_ids`, or whose search outlasts the
  // router's request timeout. Paths are bytes, and start at the root of the volume. One call at a time.
  Task<std::map<InodeId, std::string>> find_paths(std::vector<InodeId> directory_ids,
                                                  std::set<SetId> unavailable_set_ids);

 private:
  struct Directory {
    InodeId parent_id = 0;  // 0 if its attributes could not be read.
    bool is_wide = false;
    std::string name;  // Empty while it is unknown.
  };

  Task<SetReply> call_slot(Slot slot, pb::SetRequest request);
  Task<Status> load_ancestors(InodeId directory_id);
  Task<Status> verify_name(InodeId directory_id, std::string name);
  Task<> search_names();
  // Removes from `child_ids` those that it has named.
  Task<Status> scan_entries(SetId set_id, InodeId parent_id, std::set<InodeId>& child_ids,
                            MonotonicTime deadline);
  [[nodiscard]] std::optional<std::string> join_names(InodeId directory_id) const;

  Router& router_;
  std::set<SetId> unavailable_set_ids_;
  std::map<InodeId, Directory> directories_;  // Those of the last call, and their ancestors.
};

}  // namespace shoal
