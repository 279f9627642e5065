// Binds a data directory to one node, through its file `owner`. Every call blocks.
// Invariants: a refusal has the code kConflict, names both nodes, and changes nothing in the directory. The
// file is never written from a guess, since a wrong one would refuse the directory's real owner.
#pragma once

#include <string>
#include <vector>

#include "base/runtime/disk.h"
#include "proto/config.pb.h"
#include "rpc/transport.h"

namespace shoal {

constexpr const char* kLocalStatePath = "local-state";
constexpr std::uint32_t kLocalStateFormatVersion = 1;

// What a directory records. Unknown fields are empty.
struct DirectoryIdentity {
  pb::DirectoryOwner owner;
  bool has_owner_file = false;  // Otherwise `owner` comes from the Raft metadata and the last assignment.
  std::uint64_t member_id = 0;
  std::uint64_t group_id = 0;
  std::uint64_t volume_id = 0;
  std::vector<Address> learned_config_addresses;  // From the local state.
};

// `options` are those of a storage or configuration server.
pb::DirectoryOwner make_directory_owner(pb::DirectoryOwner::Kind kind, const std::string& name,
                                        const auto& options) {
  pb::DirectoryOwner owner;
  owner.set_kind(kind);
  owner.set_name(name);
  owner.set_address(options.address);
  owner.set_authority(options.authority);
  owner.mutable_config_addresses()->Assign(options.config_addresses.begin(), options.config_addresses.end());
  return owner;
}

// Returns, for example, "storage server host1-disk2".
std::string describe_node(const pb::DirectoryOwner& node);

// Only reads.
Result<DirectoryIdentity> read_directory_identity(Disk& disk);
// Refuses a directory that is known to belong to another name or kind than `node`.
Status check_directory_owner(const DirectoryIdentity& identity, const pb::DirectoryOwner& node);
// As check_directory_owner, and records `node` if it is known to be the owner or the directory has no
// replica.
Status claim_directory(Disk& disk, const DirectoryIdentity& identity, const pb::DirectoryOwner& node);

}  // namespace shoal
