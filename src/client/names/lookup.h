// Reads entries and attributes from their owners.
#pragma once

#include "client/session.h"

namespace shoal {

enum class LookupPurpose : std::uint8_t {
  kAny,
  kRemoval,   // No handle is opened from the result.
  kPrefetch,  // A missing name is leased too.
};

// The outcome has the entry, and the attributes if they came with it. Updates the name's hint.
Task<Result<pb::Outcome>> fetch_entry(Session& session, const Location& location,
                                      LookupPurpose purpose = LookupPurpose::kAny);

// With `is_hot`, asks for a read lease at once.
Task<Result<pb::Attributes>> fetch_attributes(Session& session, InodeId inode_id, bool is_hot = false,
                                              LeaseRef* lease = nullptr);

}  // namespace shoal
