// Identifies the files that a process has registered with an io_uring.
//
// /proc shows only their paths. A lookup of those could wait for a lock that the caller holds, so they are
// compared with the paths of the process's descriptors, and then with the mount points.
#pragma once

#include <optional>
#include <set>
#include <string_view>

#include "mount/procfs/mount_point.h"

namespace shoal {

// The path that /proc shows for a ring's mappings and descriptors.
constexpr std::string_view kRingMappingName = "anon_inode:[io_uring]";

class RegisteredFiles {
 public:
  // Blocks. `ring_id` is the ring's inode number.
  RegisteredFiles(pid_t thread_id, ino_t ring_id, FileId file_id);

  // False if the table could not be read.
  [[nodiscard]] bool is_known() const { return indexes_.has_value(); }
  // False only if the slot at `index` is known not to have the file `file_id`.
  [[nodiscard]] bool may_be_file(int index) const { return !indexes_ || indexes_->contains(index); }

 private:
  std::optional<std::set<int>> indexes_;
};

}  // namespace shoal
