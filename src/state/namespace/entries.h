// Directory entries, and the bookkeeping of their directory that goes with each change.
#pragma once

#include <optional>

#include "state/namespace/set_state.h"

namespace shoal {

Result<std::optional<pb::Entry>> find_entry(SetState& state, const pb::EntryName& name);

// Checks that the directory of a narrow name exists and is narrow. A wide directory stays wide, and this
// set's attachment shows that it exists. With kDirectoryIsWide, `outcome` has the directory's attributes.
Status check_directory_layout(SetState& state, const pb::EntryName& name, pb::Outcome& outcome);

struct EntryChange {
  std::optional<pb::Entry> previous;
  std::optional<pb::Entry> next;
  int created_count_difference = 0;  // See pb::DirectoryState::created_count.
  Timestamp timestamp = 0;
};

// Requires that check_directory_layout has succeeded, and that `change.previous` is the present entry.
Status change_entry(SetState& state, const pb::EntryName& name, EntryChange change);
// Records a change of a wide directory's entries, which this set then reports to the home.
Status record_directory_time(SetState& state, InodeId directory_id, Timestamp timestamp);

}  // namespace shoal
