// The logged part of leases: which marks a request conflicts with, and how marks come and go.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "state/namespace/read_set.h"
#include "state/namespace/set_state.h"

namespace shoal {

// The key of the mark that covers all attributes of a directory, but for the reported times of a wide one.
std::string make_directory_attributes_key(InodeId directory_id);

// The same for any inode.
std::string make_attributes_key(const pb::Attributes& attributes);

// Returns the keys whose leases must end before `request` runs.
absl::InlinedVector<std::string, 2> find_conflicting_marks(const SetState& state,
                                                           const pb::SetRequest& request,
                                                           const ReadSet& reads);

// Marks a record for read leases, or adds holders to its mark.
void mark_record(SetState& state, const pb::MarkRecord& request);
// Removes the marks of the command's revoked_keys. The leader has established that no read lease on them is
// valid, unless their slot has moved since.
void remove_revoked_marks(SetState& state, const pb::SetCommand& command);
// For a change of the inode that cannot wait for a recall. Its leader, or any later one, recalls afterwards.
void outdate_read_mark(SetState& state, InodeId inode_id);
// For a new access time, which recalls no lease. Its leader, or any later one, sends it to the holders.
void record_unsent_access_time(SetState& state, const pb::Attributes& attributes);
// Returns the epoch of the slot of `key`, which is that of an entry or an inode.
std::uint64_t get_slot_epoch(const SetState& state, const std::string& key);

// Returns the session whose own write lease does not block `request`, or 0.
std::uint64_t get_sender_id(const pb::SetRequest& request);
// True if a session other than `session_id` may have buffered writes to the file.
bool has_foreign_write_lease(const SetState& state, InodeId inode_id, std::uint64_t session_id);
// For the logs of disk formats up to 6. Fails with kIo if `request` saves writes under a revoked lease.
Status check_write_lease(const SetState& state, const pb::SetRequest& request);
// Records the watch and the write lease that a successful create or write requests. The leader has removed
// the request's watch_interest if another session may have an unlogged watch.
void record_writer(SetState& state, const pb::SetRequest& request, const pb::Attributes& attributes);

}  // namespace shoal
