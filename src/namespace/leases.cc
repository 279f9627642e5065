#include "namespace/leases.h"

#include <algorithm>

#include "common/safety_rule.h"
#include "layout/lease_names.h"
#include "namespace/blockers.h"
#include "namespace/file_data.h"
#include "namespace/inodes.h"
#include "namespace/stripe_state.h"

namespace shoal {
namespace {

// How a request uses one inode.
struct InodeAccess {
  InodeId inode_id = 0;
  bool uses_content = false;  // Including the size and the modification time.
  bool changes_attributes = false;
  bool changes_permissions = false;
};

InodeAccess get_inode_access(const pb::SetRequest& request) {
  switch (request.operation_case()) {
    case pb::SetRequest::kGetAttributes:
      return {.inode_id = request.get_attributes(), .uses_content = true};
    case pb::SetRequest::kListDataRanges:
      return {.inode_id = request.list_data_ranges().inode_id(), .uses_content = true};
    case pb::SetRequest::kReadChunk:
      return {.inode_id = request.read_chunk().inode_id(),
              .uses_content = request.read_chunk().chunk_index() == 0};
    case pb::SetRequest::kWriteInode:
      return {request.write_inode().inode_id(), true, true};
    case pb::SetRequest::kAppend:
      return {request.append().inode_id(), true, true};
    case pb::SetRequest::kReserveChunks:
      return {request.reserve_chunks().inode_id(), true, true};
    case pb::SetRequest::kChangePageLease: {
      const pb::ChangePageLease& change = request.change_page_lease();
      const bool changes_attributes = change.action() == pb::ChangePageLease::START_WRITABLE ||
                                      change.action() == pb::ChangePageLease::END ||
                                      !change.fenced_lease_ids().empty();
      return {change.inode_id(), true, changes_attributes};
    }
    case pb::SetRequest::kSetExtendedAttribute:
      return {.inode_id = request.set_extended_attribute().inode_id(), .changes_attributes = true};
    case pb::SetRequest::kSetAttributes: {
      const pb::SetAttributes& changes = request.set_attributes();
      return {changes.inode_id(), true, true,
              changes.has_permissions() || changes.has_uid() || changes.has_gid() ||
                  changes.has_access_acl() || changes.has_default_acl()};
    }
    default:
      return {};
  }
}

bool is_conflicting(const pb::LeaseMark& mark, const InodeAccess& access, std::uint64_t write_lease_id) {
  if (is_write_mark(mark)) return access.uses_content && mark.marked_at() != write_lease_id;
  return mark.covers_permissions_only() ? access.changes_permissions : access.changes_attributes;
}

// Returns the directory whose attributes `step` changes, or 0.
InodeId find_changed_directory(const pb::Step& step) {
  if (const pb::EntryName* name = find_entry_name(step)) return name->wide() ? 0 : name->directory_id();
  return step.has_set_parent() ? step.set_parent().directory_id() : step.remove_directory();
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

absl::InlinedVector<std::string, 2> find_lease_conflicts(const SetState& state,
                                                         const pb::SetRequest& request) {
  absl::InlinedVector<std::string, 2> keys;
  if (state.leases.size() == 0) return keys;
  InodeAccess access = get_inode_access(request);
  for (const pb::Step* step : get_steps(request)) {
    add_directory_conflict(state, find_changed_directory(*step), keys);
    if (step->has_add_link() || step->has_drop_link()) {
      access = {.inode_id = step->has_add_link() ? step->add_link() : step->drop_link(),
                .changes_attributes = true};
    } else if (step->has_remove_directory() || step->set_parent().recalls_permissions()) {
      access = {
          .inode_id = find_changed_directory(*step), .changes_attributes = true, .changes_permissions = true};
    } else if (step->has_remove_entry() || step->insert_entry().replace()) {
      std::string key = make_entry_key(*find_entry_name(*step));
      if (state.leases.find(key) != nullptr) keys.push_back(std::move(key));
    }
  }
  if (request.has_set_attributes() || request.has_set_extended_attribute())
    add_directory_conflict(state, access.inode_id, keys);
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
  if (existing != nullptr && (is_write_mark(*existing) || existing->term_ms() >= request.mark().term_ms()))
    return;
  pb::LeaseMark mark = request.mark();
  mark.set_marked_at(existing != nullptr ? existing->marked_at() : state.get_clock());
  state.leases.put(request.key(), mark);
}

void remove_read_mark(SetState& state, const std::string& key) {
  const pb::LeaseMark* mark = state.leases.find(key);
  if (mark != nullptr && !is_write_mark(*mark)) state.leases.remove(key);
}

void grant_write_lease(SetState& state, std::uint64_t session_id, pb::Outcome& outcome) {
  const InodeId inode_id = outcome.attributes().inode_id();
  const std::string key = make_inode_key(inode_id);
  const pb::StripeState& current = outcome.attributes().stripes();
  if (session_id == 0 || state.leases.find(key) != nullptr || current.append_pending() ||
      current.has_open_writes())
    return;
  // Buffered writes would bypass another session's page lease.
  if (const Result<pb::Inode> inode = get_inode(state, inode_id); inode && inode->page_leases_size() > 1)
    return;
  if (outcome.attributes().has_stripes()) {
    // The new epoch tells a read that is in progress that a chunk holds buffered writes.
    update_inode(state, inode_id, [](pb::Inode& inode) {
      pb::StripeState& stripes = *inode.mutable_attributes()->mutable_stripes();
      stripes.set_data_epoch(stripes.data_epoch() + 1);
    });
  }
  pb::LeaseMark mark;
  mark.set_marked_at(state.get_clock());
  mark.set_writer_session_id(session_id);
  state.leases.put(key, mark);
  outcome.set_write_lease_id(mark.marked_at());
}

bool holds_write_lease(const SetState& state, InodeId inode_id, std::uint64_t lease_id) {
  const pb::LeaseMark* mark = state.leases.find(make_inode_key(inode_id));
  return mark != nullptr && is_write_mark(*mark) && mark->marked_at() == lease_id;
}

Status check_write_lease(const SetState& state, const pb::SetRequest& request) {
  if (request.write_lease_id() == 0 || (!request.has_write_inode() && !request.has_reserve_chunks()) ||
      holds_write_lease(state, get_inode_access(request).inode_id, request.write_lease_id())) {
    return {};
  }
  return Error{ErrorCode::kIo,
               "buffered writes were lost: the write lease expired and another client used the file"};
}

void release_write_lease(SetState& state, const pb::WriteLease& lease) {
  if (lease.fences_chunks()) return fence_write_lease(state, lease);
  if (holds_write_lease(state, lease.inode_id(), lease.lease_id()))
    state.leases.remove(make_inode_key(lease.inode_id()));
}

void fence_write_lease(SetState& state, const pb::WriteLease& lease) {
  if (!holds_write_lease(state, lease.inode_id(), lease.lease_id())) return;
  state.leases.remove(make_inode_key(lease.inode_id()));
  Result<pb::Inode> inode = get_inode(state, lease.inode_id());
  if (!inode || !inode->attributes().has_stripes()) return;
  resize_file(state, *inode, inode->attributes().size());
  if (lease.fences_chunks()) fence_leased_writes(*inode->mutable_attributes());
  put_inode(state, *inode);
}

}  // namespace shoal
