// The logged part of leases: which marks a request conflicts with, and how marks come and go.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "state/namespace/read_set.h"
#include "state/namespace/set_state.h"

namespace shoal {

// The key of the mark that covers all attributes of a directory, but for the reported times of a wide one.
std::string make_directory_attributes_key(InodeId directory_id);

// Returns the keys whose leases must end before `request` runs.
absl::InlinedVector<std::string, 2> find_conflicting_marks(const SetState& state,
                                                           const pb::SetRequest& request,
                                                           const ReadSet& reads);

// Marks a record for read leases, or lengthens the term of its mark.
void mark_record(SetState& state, const pb::MarkRecord& request);
// The leader has established that no read lease on `key` is valid.
void remove_read_mark(SetState& state, const std::string& key);

// Write leases exist only in the logs and marks of disk formats 1 to 3.

// Grants a write lease with a successful write, unless the file is marked or being appended to.
Status grant_write_lease(SetState& state, std::uint64_t session_id, pb::Outcome& outcome);
[[nodiscard]] bool holds_write_lease(const SetState& state, InodeId inode_id, std::uint64_t lease_id);
// Fails with kIo if `request` saves buffered writes under a lease that has been fenced.
Status check_write_lease(const SetState& state, const pb::SetRequest& request);
Status release_write_lease(SetState& state, const pb::WriteLease& lease);
// Ends the lease of a silent holder, and refuses or hides the writes that it may still send.
Status fence_write_lease(SetState& state, const pb::WriteLease& lease);

}  // namespace shoal
