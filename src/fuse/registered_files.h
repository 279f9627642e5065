// Identifies the files that a process has registered with an io_uring.
//
// /proc shows only their paths. A lookup of those could wait for a lock that the caller holds, so they are
// compared with the paths of the process's descriptors.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "fuse/mount_point.h"

namespace shoal {

// The path that /proc shows for a ring's mappings and descriptors.
constexpr std::string_view kRingMappingName = "anon_inode:[io_uring]";

class RegisteredFiles {
 public:
  // Blocks. `ring_id` is the ring's inode number.
  RegisteredFiles(pid_t thread_id, ino_t ring_id);

  // False only if the slot at `index` is known to be empty, or to have another file.
  [[nodiscard]] bool may_be_file(int index, FileId file_id) const;

 private:
  // By index, with zeros for an unidentified file. No value if the table could not be read.
  std::optional<std::map<int, FileId>> file_ids_;
};

}  // namespace shoal
