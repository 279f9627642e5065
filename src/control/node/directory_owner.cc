#include "control/node/directory_owner.h"

#include <algorithm>
#include <limits>

#include "base/common/escape.h"
#include "base/common/safety_rule.h"
#include "control/node/record_file.h"
#include "proto/raft_protocol.pb.h"
#include "protocol/slot_map.h"
#include "storage/superblock.h"

namespace shoal {
namespace {

constexpr const char* kPath = "owner";
constexpr std::uint32_t kFormatVersion = 1;

// Returns false if the file is missing or damaged.
Result<bool> read_optional_record(Disk& disk, const char* path, std::uint32_t format_version,
                                  google::protobuf::MessageLite& content) {
  const Status status = read_record_file(disk, path, format_version, content);
  if (status.code() == ErrorCode::kUnsupported) return status.error();
  return static_cast<bool>(status);
}

// For a directory of release 0.2.1 or earlier, or one whose file is damaged.
pb::DirectoryOwner infer_owner(const pb::raft::Metadata& metadata, const pb::LocalState& state) {
  pb::DirectoryOwner owner;
  // The store's group id is random, and a set's is its set id.
  if (metadata.group_id() > std::numeric_limits<SetId>::max()) {
    owner.set_kind(pb::DirectoryOwner::CONFIG_SERVER);
  } else if (metadata.group_id() != 0 || state.volume_id() != 0) {
    owner.set_kind(pb::DirectoryOwner::STORAGE_SERVER);
  }
  const pb::SetRecord& set = state.assignment().set();
  for (const auto* members :
       {&set.members(), &set.departing_members(), &metadata.initial_membership().voters()}) {
    const auto member = std::ranges::find(*members, metadata.member_id(), &pb::RaftMember::id);
    if (member == members->end()) continue;
    owner.set_name(member->name());
    owner.set_address(member->address());
    break;
  }
  return owner;
}

}  // namespace

std::string describe_node(const pb::DirectoryOwner& node) {
  const char* kind =
      node.kind() == pb::DirectoryOwner::CONFIG_SERVER ? "configuration server" : "storage server";
  return node.name().empty() ? fmt::format("a {}", kind)
                             : fmt::format("{} {}", kind, escape_name(node.name()));
}

Result<DirectoryIdentity> read_directory_identity(Disk& disk) {
  SHOAL_ASSIGN(const pb::Superblock superblock, storage::read_superblock(disk));
  pb::raft::Metadata metadata;
  if (!metadata.ParseFromString(superblock.metadata()))
    return Error{ErrorCode::kUnsupported, "the superblock holds Raft metadata of an unknown format"};
  pb::LocalState state;
  SHOAL_TRY(read_optional_record(disk, kLocalStatePath, kLocalStateFormatVersion, state));
  DirectoryIdentity identity{
      .member_id = metadata.member_id(), .group_id = metadata.group_id(), .volume_id = state.volume_id()};
  identity.learned_config_addresses.assign(state.config_addresses().begin(), state.config_addresses().end());
  SHOAL_ASSIGN(identity.has_owner_file, read_optional_record(disk, kPath, kFormatVersion, identity.owner));
  if (!identity.has_owner_file) identity.owner = infer_owner(metadata, state);
  return identity;
}

Status check_directory_owner(const DirectoryIdentity& identity, const pb::DirectoryOwner& node) {
  const pb::DirectoryOwner& owner = identity.owner;
  const bool is_same_kind = owner.kind() == pb::DirectoryOwner::UNKNOWN || owner.kind() == node.kind();
  const bool is_same_name = owner.name().empty() || owner.name() == node.name();
  if ((is_same_kind && is_same_name) || !is_enforced(SafetyRule::kCheckDirectoryOwner)) return {};
  const bool may_be_renamed = is_same_kind && node.kind() == pb::DirectoryOwner::STORAGE_SERVER;
  return make_error(
      ErrorCode::kConflict, "the data directory belongs to {}, but this is {}. Correct data_directory{}",
      describe_node(owner), describe_node(node),
      may_be_renamed ? fmt::format(", or pass --name {}: a server keeps its name", escape_name(owner.name()))
                     : "");
}

Status claim_directory(Disk& disk, const DirectoryIdentity& identity, const pb::DirectoryOwner& node) {
  SHOAL_TRY(check_directory_owner(identity, node));
  if (identity.owner.name().empty() && identity.group_id != 0) return {};
  if (identity.has_owner_file && identity.owner.SerializeAsString() == node.SerializeAsString()) return {};
  const Status status = write_record_file(disk, kPath, kFormatVersion, node);
  // A server with a full disk must start, so that it can free space. The next start writes the file.
  return status.code() == ErrorCode::kNoSpace && identity.member_id != 0 ? Status() : status;
}

}  // namespace shoal
