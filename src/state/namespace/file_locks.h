// The advisory locks of flock and fcntl: one record for each inode and session, in the inode's slot.
//
// A session decides between its own lock owners, and sends its whole list with every change or renewal. The
// set decides between sessions. A write names the grant under which it began, and is refused unless the
// record still has that grant and its locks. The chunks on other sets learn of the expiry later, and no lock
// on the file is granted until they all have.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "state/namespace/set_state.h"

namespace shoal {

using LocksBySession = absl::btree_map<std::uint64_t, pb::HeldFileLocks>;

// Returns nothing if the set does not own the inode's slot.
Result<LocksBySession> list_held_locks(SetState& state, InodeId inode_id);

// Returns a lock of another session that conflicts with `lock`, and stores that session in `holder_id`.
Result<std::optional<pb::FileLock>> find_lock_conflict(SetState& state, InodeId inode_id,
                                                       std::uint64_t session_id, const pb::FileLock& lock,
                                                       std::uint64_t* holder_id = nullptr);

// Returns the timestamp since which the inode has been locked without a gap, or 0 if it has no lock.
Result<Timestamp> find_locked_since(SetState& state, InodeId inode_id);

Status set_file_locks(SetState& state, const pb::SetFileLocks& request, const pb::RetryId& retry_id,
                      pb::Outcome& outcome);
Status expire_file_locks(SetState& state, const pb::ExpireFileLocks& request);

// Fails with kLockExpired for a write under locks that have expired.
Status check_writer_locks(SetState& state, const pb::SetRequest& request);

}  // namespace shoal
