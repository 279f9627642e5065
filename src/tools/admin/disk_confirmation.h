// Confirms the disks of the groups that wait for an absent member because a restart has left them without
// proof. It asks the servers directly, so it needs no leader and no configuration store.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "proto/raft.pb.h"
#include "rpc/transport.h"

namespace shoal {

// Stands for the configuration store, whose group id only its members know.
constexpr std::uint64_t kAnyGroupId = 0;

struct RunningMember {
  Address address;
  std::string name;
  pb::ReplicaStatus replica;
};

// A group that has no leader, and a member without proof of its disk or no running member.
struct WaitingGroup {
  std::uint64_t group_id = 0;
  std::vector<RunningMember> members;
  std::vector<std::string> absent_names;  // Of the voters whose disks are not among `members`.
  std::vector<std::string> confirmed_names;
  Status status;  // Why no confirmation lets the group continue.
};

struct ConfirmationOptions {
  // True if the administrator accepts that the group loses what only its absent members hold.
  std::function<bool(std::uint64_t group_id)> accepts_data_loss;
  // The disks of the servers that are known to run. A server's own answer takes precedence.
  std::map<Address, std::uint64_t> live_member_ids;
  // The groups that are known to exist. One without a running member is reported, with an error.
  std::vector<std::uint64_t> group_ids{};
};

// Confirms no disk that is known to have lost data, and none in a group that would gain nothing from it.
Task<std::vector<WaitingGroup>> confirm_waiting_disks(Transport& transport, std::vector<Address> addresses,
                                                      ConfirmationOptions options);

}  // namespace shoal
