// Answers lookups and listings from short leases, and from the contents of leased narrow directories.
#pragma once

#include "client/session.h"

namespace shoal {

// Returns null unless all attributes are leased. The pointer is valid until the session's leases are next
// used.
const pb::Attributes* find_leased_directory(Session& session, InodeId directory_id,
                                            LeaseRef* read_lease = nullptr);
// The outcome has no entry for a missing name.
std::optional<pb::Outcome> find_leased_entry(Session& session, const Location& location);
// For a lookup that a server has answered with kNotFound. After a few, a leased directory is listed.
void count_missing_name(Session& session, InodeId directory_id);

struct NarrowListing {
  std::vector<DirectoryEntry> entries;
  std::optional<Timestamp> snapshot_timestamp;  // Instead, if they exceed one page.
  std::uint32_t snapshot_entry_count = 0;
};

// Fails with kDirectoryIsWide.
Task<Result<NarrowListing>> fetch_narrow_listing(Session& session, InodeId directory_id);

}  // namespace shoal
