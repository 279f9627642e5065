#include "state/namespace/file_locks.h"

#include "protocol/file_lock_rules.h"

#include "state/namespace/inodes.h"
#include "state/namespace/leases.h"
#include "state/namespace/records.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

Error make_expiry_error(InodeId inode_id) {
  return make_error(ErrorCode::kLockExpired, "the locks on inode {} have expired", inode_id);
}

Status expire_all_open_writes(SetState& state, InodeId inode_id) {
  SHOAL_ASSIGN(const std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (!inode || !inode->attributes().stripes().has_open_writes()) return {};
  pb::ExpireOpenWrites expiry;
  expiry.set_inode_id(inode_id);
  expiry.set_started_at(inode->attributes().stripes().open_writes().started_at());
  return expire_open_writes(state, expiry);
}

}  // namespace

Result<LocksBySession> list_held_locks(SetState& state, InodeId inode_id) {
  LocksBySession locks;
  if (!state.owns(get_slot(inode_id))) return locks;
  SHOAL_TRY(scan_prefix(state.store, make_key(Table::kFileLocks, inode_id),
                        [&](std::string_view key, std::string_view value) {
                          locks[read_big_endian<std::uint64_t>(key, 1 + sizeof(InodeId))] =
                              parse_record<pb::HeldFileLocks>(value);
                          return true;
                        }));
  return locks;
}

Result<std::optional<pb::FileLock>> find_lock_conflict(SetState& state, InodeId inode_id,
                                                       std::uint64_t session_id, const pb::FileLock& lock,
                                                       std::uint64_t* holder_id) {
  const std::string own_key = make_locks_key(inode_id, session_id);
  std::optional<pb::FileLock> conflict;
  SHOAL_TRY(scan_prefix(
      state.store, make_key(Table::kFileLocks, inode_id), [&](std::string_view key, std::string_view value) {
        if (key == own_key) return true;
        const auto record = parse_record<pb::HeldFileLocks>(value);
        const auto held = std::ranges::find_if(
            record.locks(), [&](const pb::FileLock& other) { return are_conflicting(lock, other); });
        if (held != record.locks().end()) conflict = *held;
        if (conflict && holder_id != nullptr)
          *holder_id = read_big_endian<std::uint64_t>(key, 1 + sizeof(InodeId));
        return !conflict;
      }));
  return conflict;
}

Result<Timestamp> find_locked_since(SetState& state, InodeId inode_id) {
  Timestamp locked_since = 0;
  SHOAL_TRY(scan_prefix(state.store, make_key(Table::kFileLocks, inode_id),
                        [&](std::string_view /*key*/, std::string_view value) {
                          locked_since = parse_record<pb::HeldFileLocks>(value).locked_since();
                          return locked_since == 0;
                        }));
  return locked_since;
}

Status set_file_locks(SetState& state, const pb::SetFileLocks& request, const pb::RetryId& retry_id,
                      pb::Outcome& outcome) {
  const std::string key = make_locks_key(request.inode_id(), retry_id.session_id());
  SHOAL_ASSIGN(pb::HeldFileLocks record, get_record_or_default<pb::HeldFileLocks>(state.store, key));
  // The sender has given up on this request, and has sent a later one.
  if (record.sequence() > retry_id.sequence()) return ErrorCode::kRetryExpired;
  if (request.was_holding() && record.locks().empty()) return make_expiry_error(request.inode_id());
  if (request.has_acquired() && state.command_version >= 2) {
    SHOAL_ASSIGN(const Timestamp locked_since, find_locked_since(state, request.inode_id()));
    record.set_locked_since(locked_since != 0 ? locked_since : state.get_clock());
    outcome.set_locked_since(record.locked_since());
  }
  if (request.has_acquired()) {
    SHOAL_ASSIGN(const std::optional<pb::FileLock> conflict,
                 find_lock_conflict(state, request.inode_id(), retry_id.session_id(), request.acquired()));
    if (conflict) return ErrorCode::kWouldBlock;
    SHOAL_ASSIGN(const bool is_fenced, is_being_fenced(state, request.inode_id()));
    if (is_fenced) return ErrorCode::kWouldBlock;
  }
  if (request.locks().empty()) {
    state.store.remove(key);
    return {};
  }
  *record.mutable_locks() = request.locks();
  record.set_renewed_at(state.get_clock());
  record.clear_silence_ms();
  record.set_grant_id(request.grant_id());
  record.set_sequence(retry_id.sequence());
  put_record(state.store, key, record);
  return {};
}

Status expire_file_locks(SetState& state, const pb::ExpireFileLocks& request) {
  for (const std::string& key : request.keys()) {
    const auto inode_id = read_big_endian<InodeId>(key, 1);
    SHOAL_ASSIGN(std::optional<pb::HeldFileLocks> record, get_record<pb::HeldFileLocks>(state.store, key));
    if (!state.owns(get_slot(inode_id)) || !record || record->renewed_at() > request.deadline()) continue;
    if (record->locks().empty()) {
      state.store.remove(key);
      continue;
    }
    if (has_exclusive_lock(record->locks())) SHOAL_TRY(fence_chunk_writes(state, inode_id));
    // The holder of a shared lock may be writing too.
    if (state.command_version >= 2) SHOAL_TRY(expire_all_open_writes(state, inode_id));
    outdate_read_mark(state, inode_id);
    record->clear_locks();
    record->clear_locked_since();
    record->set_renewed_at(state.get_clock());
    record->clear_silence_ms();
    put_record(state.store, key, *record);
  }
  return {};
}

Status check_writer_locks(SetState& state, const pb::SetRequest& request) {
  if (!request.holds_file_locks() && request.lock_grant_id() == 0) return {};
  const InodeId inode_id = find_written_inode(request);
  SHOAL_ASSIGN(
      const auto record,
      get_record<pb::HeldFileLocks>(state.store, make_locks_key(inode_id, request.retry_id().session_id())));
  if (request.lock_grant_id() != 0 && (!record || record->grant_id() != request.lock_grant_id()))
    return make_expiry_error(inode_id);
  return record && record->locks().empty() ? make_expiry_error(inode_id) : Status();
}

}  // namespace shoal
