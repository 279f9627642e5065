// Compares the state of the members of each Raft group at one log index.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "rpc/transport.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

struct ReplicaGroup {
  std::string name;  // For messages.
  std::vector<Address> addresses;
  // Optional. Asked when the comparison fails.
  std::function<Task<bool>()> is_removed;
};

Task<> check_replicas(Transport& transport, std::vector<ReplicaGroup> groups, FsckOptions options,
                      FsckReport& report);

}  // namespace shoal::fsck
