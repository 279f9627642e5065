// Finds, creates and removes the snapshots of a project. Changes need an administrator's credential.
#pragma once

#include "client/snapshots/snapshot_reader.h"

namespace shoal {

// A snapshot's name, or else a file time within the undo window.
struct SnapshotSelector {
  std::string name;
  // Gets the present time of the project's home, to which a time such as "15m ago" is relative.
  std::function<Result<Duration>(Duration current_time)> compute_time;
};

// As Client::lookup_project, but the volume's root stands for the files outside every project.
Task<Result<InodeId>> look_up_snapshot_project(Client& client, std::string path);

// The catalog of a project without snapshots is empty.
Task<Result<pb::SnapshotCatalog>> fetch_snapshot_catalog(Router& router, InodeId project_id);
// A time selects the last epoch that had ended by then. The reader is ready.
Task<Result<SnapshotReader>> open_snapshot(Router& router, InodeId project_id, SnapshotSelector selector);
// Returns the earliest file time that selects an epoch. Requires an undo window.
std::int64_t get_undo_window_start(const pb::SnapshotCatalog& catalog);

// The snapshot has every change that was acknowledged before the call, and none that begins after it.
// It takes up to kSnapshotEpochLength, and needs every set.
Task<Result<pb::Snapshot>> create_snapshot(Router& router, InodeId project_id, std::string name);
Task<Status> remove_snapshot(Router& router, InodeId project_id, std::string name);
Task<Status> set_snapshot_policy(Router& router, InodeId project_id, pb::ChangeSnapshots::Policy policy);
// Counts one of the three copies.
Task<Result<std::uint64_t>> fetch_history_size(Router& router, InodeId project_id);

// Returns "2027-01-09 20:41:30 +0000", in the local time zone.
std::string format_file_time(std::int64_t time);

}  // namespace shoal
