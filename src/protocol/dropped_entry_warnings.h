// Reports the files of raft/dropped_entries.h in the cluster's status.
#pragma once

#include <fmt/format.h>

#include "proto/config.pb.h"

namespace shoal {

inline void add_dropped_entry_warnings(const std::string& server_name, const pb::ReplicaStatus& replica,
                                       pb::ClusterStatus& status) {
  for (const std::string& path : replica.dropped_entry_files()) {
    status.add_warnings(
        fmt::format("{} has saved changes that `shoal confirm-disks` dropped, and that may have been "
                    "acknowledged, as {} in "
                    "its data directory. Read them with `shoal dump-log`, run `shoal fsck --repair`, and "
                    "remove that file",
                    server_name, path));
  }
}

}  // namespace shoal
