#include "state/namespace/entries.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "state/namespace/inodes.h"
#include "state/namespace/records.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

std::uint32_t count_directories(const std::optional<pb::Entry>& entry) {
  return entry && S_ISDIR(entry->file_type()) ? 1 : 0;
}

Status update_narrow_directory(SetState& state, InodeId directory_id, const EntryChange& change) {
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_directory(state, directory_id));
  if (!inode) return {};
  pb::DirectoryState& directory = *inode->mutable_attributes()->mutable_directory();
  directory.set_entry_count(directory.entry_count() + (change.next ? 1 : 0) - (change.previous ? 1 : 0));
  directory.set_created_count(
      std::max<std::int64_t>(0, std::int64_t{directory.created_count()} + change.created_count_difference));
  if (directory.has_subdirectory_count()) {
    directory.set_subdirectory_count(directory.subdirectory_count() + count_directories(change.next) -
                                     count_directories(change.previous));
  }
  // The time advances with every change, also when a transaction is resolved with an earlier timestamp.
  update_modification_time(state, *inode->mutable_attributes(),
                           std::max(change.timestamp, directory.modified_at() + 1));
  put_inode(state, *inode);
  const std::uint32_t threshold = state.get_identity().options().widening_threshold();
  if (directory.spread() == pb::SPREAD_NARROW &&
      std::max(directory.entry_count(), directory.created_count()) >= threshold) {
    state.has_new_widenings |= state.widening_candidates.insert(directory_id).second;
  }
  return {};
}

}  // namespace

Status record_directory_time(SetState& state, InodeId directory_id, Timestamp timestamp) {
  state.directory_versions.record_change(directory_id, state.get_clock());
  Timestamp& changed_at = state.changed_wide_directories[directory_id];
  changed_at = std::max(changed_at, timestamp);
  if (state.command_version == 0) return {};
  const std::string key = make_key(Table::kDirectoryTime, directory_id);
  // Only the resolution of a transaction can be older than the record.
  if (timestamp < state.get_clock()) {
    SHOAL_ASSIGN(const Timestamp saved_timestamp, get_integer_record(state.store, key));
    if (saved_timestamp >= timestamp) return {};
  }
  state.store.put(key, encode_integer(timestamp));
  return {};
}

Result<std::optional<pb::Entry>> find_entry(SetState& state, const pb::EntryName& name) {
  if (!name.wide() && has_obsolete_entries(state, name.directory_id())) return std::nullopt;
  return get_record<pb::Entry>(state.store, make_entry_key(name));
}

Status check_directory_layout(SetState& state, const pb::EntryName& name, pb::Outcome& outcome) {
  if (name.wide()) return {};
  SHOAL_ASSIGN(const pb::Inode directory, get_directory(state, name.directory_id()));
  if (directory.attributes().directory().spread() == pb::SPREAD_WIDE &&
      is_enforced(SafetyRule::kCheckDirectoryLayout)) {
    *outcome.mutable_attributes() = directory.attributes();
    return ErrorCode::kDirectoryIsWide;
  }
  return {};
}

Status change_entry(SetState& state, const pb::EntryName& name, EntryChange change) {
  if (change.previous) state.record_link_change(change.previous->inode_id());
  if (change.next) {
    state.record_link_change(change.next->inode_id());
    change.next->set_created_at(change.timestamp);
    put_record(state.store, make_entry_key(name), *change.next);
  } else {
    state.store.remove(make_entry_key(name));
  }
  if (change.previous && state.pins.may_list_entry(name.directory_id(), change.previous->created_at())) {
    put_record(state.store, make_removed_entry_key(name, change.timestamp), *change.previous);
  }
  if (name.wide()) return record_directory_time(state, name.directory_id(), change.timestamp);
  return update_narrow_directory(state, name.directory_id(), change);
}

}  // namespace shoal
