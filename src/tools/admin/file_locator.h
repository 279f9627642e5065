// Finds the replica sets that hold a file.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "routing/router.h"

namespace shoal {

struct FileLocation {
  pb::Attributes attributes;
  std::optional<Slot> entry_slot;  // Absent for the root.
  // The number of chunks after the first that each set may hold. Holes are counted too.
  std::map<SetId, std::uint64_t> chunk_counts;
};

// `path` starts at the root of the volume. Symbolic links are not followed.
Task<Result<FileLocation>> locate_file(Router& router, std::string path);

}  // namespace shoal
