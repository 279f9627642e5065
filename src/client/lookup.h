// Reads entries and attributes from their owners.
#pragma once

#include "client/session.h"

namespace shoal {

// The outcome has the entry, and the attributes if the same set has the inode. Updates the name's hint.
Task<Result<pb::Outcome>> fetch_entry(Session& session, const Location& location);

Task<Result<pb::Attributes>> fetch_attributes(Session& session, InodeId inode_id);

}  // namespace shoal
