// Reads the entries of a directory.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

void add_listed_entry(pb::ListingPage& page, std::string_view name, const pb::Entry& entry);

EntryKeyParts to_key_parts(InodeId directory_id, const pb::ListingCursor& cursor);
pb::ListingCursor to_cursor(const EntryKeyParts& parts);
bool is_before(const EntryKeyParts& parts, const pb::ListingCursor& cursor);

// Visits the keys of an entry table from `start` and `min_key` on, in order, whose hashes are in `slots`.
Status scan_entries(SetState& state, Table table, const EntryKeyParts& start, const SlotSet& slots,
                    ScanVisitor visitor, const std::string& min_key = {});

// Returns all entries, or a snapshot timestamp if they exceed one page. Requires that no intent is on them.
Status list_narrow_entries(SetState& state, const pb::Attributes& directory, pb::ListingPage& page);

// Reads a bounded number of entries, whatever the directory's size.
Result<pb::DirectoryShare> describe_directory_share(SetState& state, InodeId directory_id,
                                                    const SlotSet& slots);

// Returns one page of the entries that `slots` hold in the request's snapshot.
// With a timestamp, it requires that the set's clock has reached it and that no earlier intent is on the
// entries, and fails with kStaleHandle if the listing's pin has expired.
// With a version, it fails with kConflict unless that is the present version and no intent is on the entries.
Status list_wide_entries(SetState& state, const pb::ListWideDirectory& request, const SlotSet& slots,
                         pb::ListingPage& page);

}  // namespace shoal
