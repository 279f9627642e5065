#include "state/namespace/inodes.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "protocol/protocol_limits.h"
#include "state/namespace/block_map.h"
#include "state/namespace/file_data.h"
#include "state/namespace/logical_clock.h"
#include "state/namespace/records.h"
#include "state/namespace/slot_balance.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

constexpr std::uint32_t kPermissionBits = 07777;
// All names and values of one inode.
constexpr std::size_t kMaxTotalAttributeBytes = 2 * kMaxExtendedAttributeBytes;
constexpr std::size_t kMaxTotalAttributeBytesOfFormat2 = 64 * kKiB;

Status check_attribute_size(std::string_view description, std::size_t size, std::size_t max_size) {
  if (size <= max_size) return {};
  return make_error(ErrorCode::kNoSpace, "{} would have {} bytes; the limit is {}", description, size,
                    max_size);
}

Status check_extended_attribute_sizes(const SetState& state, const pb::Inode& inode) {
  std::size_t total_size = 0;
  std::size_t list_size = 0;
  std::size_t max_value_size = 0;
  for (const pb::ExtendedAttribute& attribute : inode.extended_attributes()) {
    total_size += attribute.name().size() + attribute.value().size();
    list_size += attribute.name().size() + 1;
    max_value_size = std::max(max_value_size, attribute.value().size());
  }
  // What disk format 2 accepted stays valid.
  Status status = check_attribute_size("extended attributes", total_size, kMaxTotalAttributeBytesOfFormat2);
  if (status || state.command_version == 0) return status;
  SHOAL_TRY(check_attribute_size("an extended attribute", max_value_size, kMaxExtendedAttributeBytes));
  SHOAL_TRY(check_attribute_size("the list of extended attributes", list_size, kMaxExtendedAttributeBytes));
  return check_attribute_size("extended attributes", total_size, kMaxTotalAttributeBytes);
}

void set_times(const SetState& state, pb::Attributes& attributes, const pb::SetAttributes& request) {
  const Timestamp now = state.get_clock();
  if (request.has_access_time()) attributes.set_access_time(request.access_time());
  if (request.access_time_now()) attributes.set_access_time(to_file_time(state.get_counters(), now));
  if (request.has_modification_time() || request.modification_time_now()) {
    const std::int64_t write_time = get_write_time(attributes);
    update_modification_time(state, attributes, now);
    if (S_ISREG(attributes.mode()) && state.command_version >= 4) attributes.set_write_time(write_time);
  }
  if (request.has_modification_time()) attributes.set_modification_time(request.modification_time());
  update_change_time(state, attributes, now);
}

void set_link_count(SetState& state, pb::Attributes& attributes, std::uint32_t link_count,
                    Timestamp timestamp) {
  attributes.set_link_count(link_count);
  update_change_time(state, attributes, timestamp);
  state.record_link_change(attributes.inode_id());
}

}  // namespace

Result<std::optional<pb::Inode>> find_inode(SetState& state, InodeId inode_id) {
  return get_record<pb::Inode>(state.store, make_inode_key(inode_id));
}

Result<std::optional<pb::Inode>> find_directory(SetState& state, InodeId directory_id) {
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, directory_id));
  if (inode && !is_directory(*inode)) return std::nullopt;
  return inode;
}

Result<pb::Inode> get_inode(SetState& state, InodeId inode_id) {
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (!inode) return ErrorCode::kNotFound;
  return *std::move(inode);
}

Result<pb::Inode> get_directory(SetState& state, InodeId directory_id) {
  Result<pb::Inode> inode = get_inode(state, directory_id);
  if (inode && !is_directory(*inode)) return ErrorCode::kNotDirectory;
  return inode;
}

Result<pb::Inode> get_regular_file(SetState& state, InodeId inode_id) {
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (!inode) return ErrorCode::kStaleHandle;
  if (is_directory(*inode)) return ErrorCode::kIsDirectory;
  if (!S_ISREG(inode->attributes().mode())) return ErrorCode::kInvalidArgument;
  return *std::move(inode);
}

void remove_inode(SetState& state, const pb::Attributes& attributes) {
  state.project_usage.record_inode_write(attributes, /*is_removal=*/true);
  state.store.remove(make_inode_key(attributes.inode_id()));
  if (is_project_root(attributes)) state.store.remove(make_key(Table::kProject, attributes.inode_id()));
}

void put_inode(SetState& state, const pb::Inode& inode) {
  const RetentionTable::Backdating backdating(state.retentions, inode.unlinked_at());
  state.project_usage.record_inode_write(inode.attributes(), /*is_removal=*/false);
  put_record(state.store, make_inode_key(inode.attributes().inode_id()), inode);
  state.lease_records.record_inode_change(inode.attributes().inode_id());
}

Status update_inode(SetState& state, InodeId inode_id, absl::FunctionRef<void(pb::Inode&)> update) {
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (!inode) return {};
  update(*inode);
  put_inode(state, *inode);
  return {};
}

pb::Inode make_inode(const SetState& state, InodeId inode_id, InodeId parent_id, ProjectId project_id,
                     const pb::NewInode& new_inode, Timestamp timestamp) {
  pb::Inode inode;
  if (!new_inode.symlink_target().empty()) inode.set_symlink_target(new_inode.symlink_target());
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_inode_id(inode_id);
  attributes.set_project_id(new_inode.has_project() ? inode_id : project_id);
  attributes.set_mode(new_inode.mode());
  attributes.set_uid(new_inode.uid());
  attributes.set_gid(new_inode.gid());
  attributes.set_device(new_inode.device());
  if (!new_inode.access_acl().empty()) attributes.set_access_acl(new_inode.access_acl());
  if (!new_inode.default_acl().empty()) attributes.set_default_acl(new_inode.default_acl());
  attributes.set_link_count(1);
  attributes.set_size(new_inode.symlink_target().size());
  attributes.set_access_time(to_file_time(state.get_counters(), timestamp));
  if (is_directory(inode)) {
    attributes.mutable_directory()->set_parent_id(parent_id);
    const bool is_always_wide = state.get_identity().options().widening_threshold() == 0;
    if (is_always_wide) mark_wide(state, *attributes.mutable_directory());
    if (new_inode.counts_subdirectories() && !is_always_wide)
      attributes.mutable_directory()->set_subdirectory_count(0);
  }
  update_modification_time(state, attributes, timestamp);
  if (new_inode.has_access_time()) attributes.set_access_time(new_inode.access_time());
  if (new_inode.has_modification_time()) attributes.set_modification_time(new_inode.modification_time());
  return inode;
}

void create_root_directory(SetState& state, bool counts_subdirectories) {
  pb::NewInode root;
  root.set_mode(S_IFDIR | 0755);
  root.set_counts_subdirectories(counts_subdirectories);
  root.set_uid(state.get_identity().options().root_uid());
  root.set_gid(state.get_identity().options().root_gid());
  put_inode(state, make_inode(state, kRootInodeId, kRootInodeId, kNoProject, root, state.get_clock()));
}

void mark_wide(const SetState& state, pb::DirectoryState& directory) {
  directory.set_spread(pb::SPREAD_WIDE);
  if (state.command_version < 5) return;
  pb::ShareLease& lease = *directory.mutable_share_lease();
  lease.set_state(pb::ShareLease::HELD);
  lease.set_incarnation_id(state.get_incarnation().id());
  lease.set_changed_at(state.get_clock());
}

void update_change_time(const SetState& state, pb::Attributes& attributes, Timestamp timestamp) {
  if (timestamp > get_inode_version(attributes))
    set_change_time(attributes, timestamp, to_file_time(state.get_counters(), timestamp));
}

void update_modification_time(const SetState& state, pb::Attributes& attributes, Timestamp timestamp) {
  if (attributes.has_directory()) {
    if (timestamp <= attributes.directory().modified_at()) return;
    attributes.mutable_directory()->set_modified_at(timestamp);
  }
  attributes.clear_write_time();
  attributes.set_modification_time(to_file_time(state.get_counters(), timestamp));
  update_change_time(state, attributes, timestamp);
}

Status change_link_count(SetState& state, InodeId inode_id, int difference, Timestamp timestamp) {
  if (!state.owns(get_slot(inode_id))) return {};
  return update_inode(state, inode_id, [&](pb::Inode& inode) {
    pb::Attributes& attributes = *inode.mutable_attributes();
    if (is_directory(inode) || attributes.link_count() == 0) return;
    set_link_count(state, attributes, attributes.link_count() + difference, timestamp);
    if (attributes.link_count() != 0) return;
    if (state.command_version >= 4) inode.set_unlinked_at(state.get_clock());
    copy_unlink_time(inode);
    state.store.put(make_key(Table::kOrphan, state.get_clock(), inode_id), {});
    record_inode_count_change(state, inode_id, false, -1);
  });
}

Status restore_link(SetState& state, InodeId inode_id, Timestamp unlinked_at, Timestamp timestamp) {
  return update_inode(state, inode_id, [&](pb::Inode& inode) {
    pb::Attributes& attributes = *inode.mutable_attributes();
    set_link_count(state, attributes, attributes.link_count() + 1, timestamp);
    if (attributes.link_count() != 1) return;
    inode.clear_unlinked_at();
    copy_unlink_time(inode);
    state.store.remove(make_key(Table::kOrphan, unlinked_at, inode_id));
    record_inode_count_change(state, inode_id, false, 1);
  });
}

Status set_attributes(SetState& state, const pb::SetAttributes& request, pb::Outcome& outcome) {
  SHOAL_ASSIGN(pb::Inode inode, request.has_size() ? get_regular_file(state, request.inode_id())
                                                   : get_inode(state, request.inode_id()));
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (request.has_checked_uid() && request.checked_uid() != attributes.uid() &&
      is_enforced(SafetyRule::kVerifyCheckedInode)) {
    return ErrorCode::kConflict;
  }
  if (request.has_size()) SHOAL_TRY(limit_truncated_range_count(state, inode, request.size()));
  if (request.has_permissions()) {
    const std::uint32_t changed_bits = kPermissionBits & ~request.kept_permissions();
    attributes.set_mode((attributes.mode() & ~changed_bits) | (request.permissions() & changed_bits));
  }
  if (request.has_access_acl()) attributes.set_access_acl(request.access_acl());
  if (request.has_default_acl()) attributes.set_default_acl(request.default_acl());
  if (request.has_uid()) attributes.set_uid(request.uid());
  if (request.has_gid()) attributes.set_gid(request.gid());
  if (request.has_size()) SHOAL_TRY(resize_file(state, inode, request.size()));
  if (request.has_mark_suspect()) SHOAL_TRY(mark_suspect(state, inode, request.mark_suspect()));
  if (request.accepts_content()) accept_content(inode);
  if (request.removes_open_tail()) attributes.clear_open_tail();
  set_times(state, attributes, request);
  if (request.has_size() && request.size() == 0 && state.command_version >= 4)
    attributes.set_emptied_at(get_inode_version(attributes));
  put_inode(state, inode);
  *outcome.mutable_attributes() = std::move(attributes);
  return {};
}

Status set_extended_attribute(SetState& state, const pb::SetExtendedAttribute& request) {
  SHOAL_ASSIGN(pb::Inode inode, get_inode(state, request.inode_id()));
  auto& attributes = *inode.mutable_extended_attributes();
  const auto existing = std::ranges::find(attributes, request.name(), &pb::ExtendedAttribute::name);
  if (existing != attributes.end()) {
    if (request.must_not_exist()) return ErrorCode::kExists;
    attributes.erase(existing);
  } else if (request.must_exist() || !request.has_value()) {
    return ErrorCode::kNoAttribute;
  }
  if (request.has_value()) {
    pb::ExtendedAttribute& added = *attributes.Add();
    added.set_name(request.name());
    added.set_value(request.value());
  }
  SHOAL_TRY(check_extended_attribute_sizes(state, inode));
  update_change_time(state, *inode.mutable_attributes(), state.get_clock());
  put_inode(state, inode);
  return {};
}

}  // namespace shoal
