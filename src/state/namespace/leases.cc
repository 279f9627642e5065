#include "state/namespace/leases.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "protocol/file_lock_rules.h"
#include "protocol/lease_names.h"
#include "state/namespace/blockers.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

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
  const pb::LeaseMark* existing = state.leases.find(request.key());
  pb::LeaseMark mark = request.mark();
  mark.set_marked_at(state.get_clock());
  if (existing != nullptr) {
    if (is_write_mark(*existing) || is_shared_mark(*existing) != is_shared_mark(mark)) return;
    if (existing->term_ms() >= mark.term_ms() && existing->max_proxy_set_id() >= mark.max_proxy_set_id())
      return;
    mark.set_marked_at(existing->marked_at());
    mark.set_term_ms(std::max(mark.term_ms(), existing->term_ms()));
    mark.set_max_proxy_set_id(std::max(mark.max_proxy_set_id(), existing->max_proxy_set_id()));
  }
  state.leases.put(request.key(), mark);
}

void remove_read_mark(SetState& state, const std::string& key) {
  const pb::LeaseMark* mark = state.leases.find(key);
  if (mark != nullptr && !is_write_mark(*mark)) state.leases.remove(key);
}

Status grant_write_lease(SetState& state, std::uint64_t session_id, pb::Outcome& outcome) {
  const InodeId inode_id = outcome.attributes().inode_id();
  const std::string key = make_inode_key(inode_id);
  const pb::StripeState& current = outcome.attributes().stripes();
  if (session_id == 0 || state.leases.find(key) != nullptr || current.append_pending() ||
      current.has_open_writes())
    return {};
  // Buffered writes would bypass another session's page lease.
  SHOAL_ASSIGN(const std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (inode && inode->page_leases_size() > 1) return {};
  if (outcome.attributes().has_stripes()) {
    // The new epoch tells a read that is in progress that a chunk holds buffered writes.
    SHOAL_TRY(update_inode(state, inode_id, [](pb::Inode& inode) {
      pb::StripeState& stripes = *inode.mutable_attributes()->mutable_stripes();
      stripes.set_data_epoch(stripes.data_epoch() + 1);
    }));
  }
  pb::LeaseMark mark;
  mark.set_marked_at(state.get_clock());
  mark.set_writer_session_id(session_id);
  state.leases.put(key, mark);
  outcome.set_write_lease_id(mark.marked_at());
  return {};
}

bool holds_write_lease(const SetState& state, InodeId inode_id, std::uint64_t lease_id) {
  const pb::LeaseMark* mark = state.leases.find(make_inode_key(inode_id));
  return mark != nullptr && is_write_mark(*mark) && mark->marked_at() == lease_id;
}

Status check_write_lease(const SetState& state, const pb::SetRequest& request) {
  if (request.write_lease_id() == 0 || (!request.has_write_inode() && !request.has_reserve_chunks()) ||
      holds_write_lease(state, find_written_inode(request), request.write_lease_id())) {
    return {};
  }
  return Error{ErrorCode::kIo,
               "buffered writes were lost: the write lease expired and another client used the file"};
}

Status release_write_lease(SetState& state, const pb::WriteLease& lease) {
  if (lease.fences_chunks()) return fence_write_lease(state, lease);
  if (holds_write_lease(state, lease.inode_id(), lease.lease_id()))
    state.leases.remove(make_inode_key(lease.inode_id()));
  return {};
}

Status fence_write_lease(SetState& state, const pb::WriteLease& lease) {
  if (!holds_write_lease(state, lease.inode_id(), lease.lease_id())) return {};
  state.leases.remove(make_inode_key(lease.inode_id()));
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, lease.inode_id()));
  if (!inode || !inode->attributes().has_stripes()) return {};
  SHOAL_TRY(resize_file(state, *inode, inode->attributes().size()));
  if (lease.fences_chunks()) fence_leased_writes(*inode->mutable_attributes());
  put_inode(state, *inode);
  return {};
}

}  // namespace shoal
