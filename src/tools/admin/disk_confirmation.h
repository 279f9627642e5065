// Confirms the disks of the groups that wait for an absent member because a restart has left them without
// proof. It asks the servers directly, so it needs no leader and no configuration store.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "rpc/transport.h"

namespace shoal {

// A group that has no leader, and a member without proof of its disk.
struct WaitingGroup {
  std::uint64_t group_id = 0;
  std::vector<std::string> confirmed_names;
  Status status;  // Why the group goes on waiting.
};

// Confirms no disk that is known to have lost data, and none in a group that would gain nothing from it.
// `live_member_ids` are the disks that are known to run even if they do not answer.
Task<std::vector<WaitingGroup>> confirm_waiting_disks(Transport& transport, std::vector<Address> addresses,
                                                      bool is_dry_run,
                                                      std::set<std::uint64_t> live_member_ids = {});

}  // namespace shoal
