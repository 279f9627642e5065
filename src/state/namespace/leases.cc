#include "state/namespace/leases.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "protocol/file_cache_rules.h"
#include "protocol/file_lock_rules.h"
#include "protocol/inode_version.h"
#include "protocol/lease_names.h"
#include "state/namespace/blockers.h"
#include "state/namespace/inodes.h"
#include "state/namespace/legacy_leases.h"

namespace shoal {
namespace {

constexpr std::uint32_t kFirstSessionCommandVersion = 5;

bool is_conflicting(const pb::LeaseMark& mark, const InodeAccess& access, std::uint64_t write_lease_id) {
  if (is_write_mark(mark)) return access.uses_content && mark.marked_at() != write_lease_id;
  return mark.covers_permissions_only() ? access.changes_permissions : access.changes_attributes;
}

// Returns the directory whose attributes `step` changes, or 0.
InodeId find_changed_directory(const pb::Step& step) {
  if (const pb::EntryName* name = find_entry_name(step)) return name->wide() ? 0 : name->directory_id();
  return step.has_set_parent() ? step.set_parent().directory_id() : step.remove_directory();
}

// An insertion that fails with kExists recalls nothing. Disk format 2 had no leases on missing names.
bool may_change_entry(const SetState& state, const pb::Step& step, const std::string& key) {
  if (step.has_remove_entry() || step.insert_entry().replace()) return true;
  if (state.command_version == 0 || !is_enforced(SafetyRule::kRecallMissingNames)) return false;
  const Result<std::optional<std::string_view>> entry = state.store.find(key);
  return !entry || !entry->has_value();
}

void add_directory_conflict(const SetState& state, InodeId directory_id,
                            absl::InlinedVector<std::string, 2>& keys) {
  if (directory_id == 0 || !is_enforced(SafetyRule::kRecallDirectoryAttributes)) return;
  std::string key = make_directory_attributes_key(directory_id);
  if (state.leases.find(key) != nullptr && std::ranges::find(keys, key) == keys.end())
    keys.push_back(std::move(key));
}

}  // namespace

std::string make_directory_attributes_key(InodeId directory_id) {
  return make_entry_key(Table::kNarrowEntry,
                        {.directory_id = directory_id, .name = kDirectoryAttributesName});
}

std::string make_attributes_key(const pb::Attributes& attributes) {
  return attributes.has_directory() ? make_directory_attributes_key(attributes.inode_id())
                                    : make_inode_key(attributes.inode_id());
}

absl::InlinedVector<std::string, 2> find_conflicting_marks(const SetState& state,
                                                           const pb::SetRequest& request,
                                                           const ReadSet& reads) {
  absl::InlinedVector<std::string, 2> keys;
  if (state.leases.size() == 0) return keys;
  const InodeAccess access = reads.inode_access.value_or(InodeAccess());
  for (const pb::Step* step : get_steps(request)) {
    add_directory_conflict(state, find_changed_directory(*step), keys);
    if (const pb::EntryName* name = find_entry_name(*step)) {
      std::string key = make_entry_key(*name);
      if (state.leases.find(key) != nullptr && may_change_entry(state, *step, key))
        keys.push_back(std::move(key));
    }
  }
  if (access.may_change_directory) add_directory_conflict(state, access.inode_id, keys);
  if (access.inode_id != 0) {
    std::string key = make_inode_key(access.inode_id);
    const pb::LeaseMark* mark = state.leases.find(key);
    if (mark != nullptr && is_conflicting(*mark, access, request.write_lease_id()))
      keys.push_back(std::move(key));
  }
  return keys;
}

void mark_record(SetState& state, const pb::MarkRecord& request) {
  if (state.command_version < kFirstSessionCommandVersion) return mark_record_with_term(state, request);
  const pb::LeaseMark& added = request.mark();
  const pb::LeaseMark* existing = state.leases.find(request.key());
  if (existing != nullptr && is_write_mark(*existing)) return;
  if (request.has_sent_access_time()) {
    if (existing == nullptr || existing->unsent_access_time().access_time() != request.sent_access_time())
      return;
    pb::LeaseMark mark = *existing;
    mark.clear_unsent_access_time();
    return state.leases.put(request.key(), mark);
  }
  // The clients that a mark of an earlier release names cannot connect.
  const bool is_new = existing == nullptr || (existing->holders().empty() && !is_shared_mark(*existing));
  pb::LeaseMark mark = is_new ? added : *existing;
  if (is_new) mark.set_marked_at(state.get_clock());
  for (const pb::LeaseHolder& holder : added.holders()) {
    if (!names_holder(mark, holder)) *mark.add_holders() = holder;
  }
  mark.set_max_proxy_set_id(std::max(mark.max_proxy_set_id(), added.max_proxy_set_id()));
  if (mark.lifetime_ms() != added.lifetime_ms()) mark.clear_lifetime_ms();
  state.leases.put(request.key(), mark);
}

void remove_revoked_marks(SetState& state, const pb::SetCommand& command) {
  for (int index = 0; index < command.revoked_keys_size(); ++index) {
    const std::string& key = command.revoked_keys(index);
    const pb::LeaseMark* mark = state.leases.find(key);
    if (mark == nullptr || is_write_mark(*mark)) continue;
    const bool has_moved = index < command.revoked_slot_epochs_size() &&
                           command.revoked_slot_epochs(index) != get_slot_epoch(state, key);
    if (!has_moved) state.leases.remove(key);
  }
}

void outdate_read_mark(SetState& state, InodeId inode_id) {
  const std::string key = make_inode_key(inode_id);
  const pb::LeaseMark* existing = state.leases.find(key);
  if (existing == nullptr || is_write_mark(*existing) || state.command_version < kFirstSessionCommandVersion)
    return;
  pb::LeaseMark mark = *existing;
  mark.set_is_outdated(is_enforced(SafetyRule::kRecallOutdatedMarks));
  state.leases.put(key, mark);
}

void record_unsent_access_time(SetState& state, const pb::Attributes& attributes) {
  const std::string key = make_attributes_key(attributes);
  const pb::LeaseMark* existing = state.leases.find(key);
  if (existing == nullptr || is_write_mark(*existing) || state.command_version < kFirstSessionCommandVersion)
    return;
  pb::LeaseMark mark = *existing;
  pb::AccessTimeChange& change = *mark.mutable_unsent_access_time();
  change.set_inode_id(attributes.inode_id());
  change.set_version(get_inode_version(attributes));
  change.set_access_time(attributes.access_time());
  state.leases.put(key, mark);
}

std::uint64_t get_slot_epoch(const SetState& state, const std::string& key) {
  return state.get_slot_map().find_owner(*find_record_slot(key, std::nullopt)).epoch;
}

std::uint64_t get_sender_id(const pb::SetRequest& request) {
  if (request.has_retry_id()) return request.retry_id().session_id();
  return request.session_id() != 0 ? request.session_id() : request.opener_session_id();
}

bool has_foreign_write_lease(const SetState& state, InodeId inode_id, std::uint64_t session_id) {
  const pb::LeaseRecord* record = state.lease_records.find_write_lease(inode_id);
  return record != nullptr && record->holder_id() != session_id && is_enforced(SafetyRule::kRecallWriteLease);
}

Status check_write_lease(const SetState& state, const pb::SetRequest& request) {
  if (request.held_write_lease_id() == 0) return {};
  const InodeId inode_id = find_written_inode(request);
  const pb::LeaseRecord* record = state.lease_records.find_write_lease(inode_id);
  if (record != nullptr && record->write_lease_id() == request.held_write_lease_id()) return {};
  return make_error(ErrorCode::kIo,
                    "buffered writes to inode {} were lost: its write lease was not renewed for {} s",
                    inode_id, kWriteLeaseTimeout / 1s);
}

void record_writer(SetState& state, const pb::SetRequest& request, const pb::Attributes& attributes) {
  const pb::WatchInterest& interest = request.watch_interest();
  const InodeId inode_id = attributes.inode_id();
  if (interest.sequences().empty() || !S_ISREG(attributes.mode()) || !state.owns(get_slot(inode_id)) ||
      (!creates_file(request) && find_written_inode(request) != inode_id))
    return;
  pb::LeaseRecord record;
  record.set_inode_id(inode_id);
  record.set_holder_id(request.retry_id().session_id());
  record.set_sequence(interest.sequences(0));
  record.set_is_writer(true);
  // Buffered writes would bypass another session's page lease, append or read lease.
  if (!attributes.has_writable_pages() && !attributes.stripes().append_pending() &&
      state.leases.find(make_inode_key(inode_id)) == nullptr) {
    record.set_write_sequence(interest.write_sequence());
    record.set_write_lease_id(state.get_clock());
  }
  state.lease_records.add_record(record);
}

}  // namespace shoal
