// Applies the log entries of earlier disk formats: the write leases of formats 1 to 3, which were marks, and
// the watcher lists of formats up to 4.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

// Follows a successful write. Has no effect if the file is marked or being appended to.
Status add_write_mark(SetState& state, std::uint64_t session_id, pb::Outcome& outcome);
// Fails with kIo if `request` saves buffered writes under a mark that has been fenced.
Status check_write_mark(const SetState& state, const pb::SetRequest& request);
Status release_write_mark(SetState& state, const pb::WriteLease& lease);
// Removes the mark, and refuses or hides its holder's unpublished writes.
Status fence_write_mark(SetState& state, const pb::WriteLease& lease);

Status list_watcher(SetState& state, const pb::SetRequest& request);

// As mark_record, for the log entries of disk formats up to 6, whose marks had a term and named no proxy.
void mark_record_with_term(SetState& state, const pb::MarkRecord& request);

}  // namespace shoal
