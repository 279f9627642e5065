// A project's snapshots, schedules and undo window, at its home.
//
// Invariant: the retention that a home reports only shrinks, because a new snapshot gets the current epoch
// and the horizon never exceeds that. Ages count the catalog's uptime, so a jump of a clock expires nothing.
//
// A schedule keeps its latest snapshots, and as many of the latest exact ones. The two differ while a set is
// down, and after a loss.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

std::string make_catalog_key(InodeId project_id);
Result<std::optional<pb::SnapshotCatalog>> find_catalog(SetState& state, InodeId project_id);
// Of the slots that the set owns.
Result<std::vector<pb::SnapshotCatalog>> list_catalogs(SetState& state);

// True if advance_catalogs can have an effect on it.
inline bool needs_ticks(const pb::SnapshotCatalog& catalog) {
  return has_policy(catalog) || catalog.snapshots().empty();
}

Result<pb::Retention> get_home_retention(SetState& state, InodeId project_id);

Status change_snapshots(SetState& state, const pb::ChangeSnapshots& request);
// Takes and expires scheduled snapshots, advances horizons, and removes the catalogs that have long been
// empty.
Status advance_catalogs(SetState& state, Duration elapsed_time);
Status verify_snapshots(SetState& state, const pb::VerifySnapshots& request);

}  // namespace shoal
