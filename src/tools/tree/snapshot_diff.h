// Lists the changes that turn a copy of one snapshot into a copy of a later one. Permissions are not checked.
//
// Invariant: removing every kRemove path from the earlier tree, and then copying every kCopy path from the
// later one, gives the later tree, apart from access times. A directory's copy does not include its entries.
#pragma once

#include "client/snapshots/snapshot_reader.h"
#include "tools/tree/progress.h"

namespace shoal::tree {

enum class DiffAction : std::uint8_t { kCopy, kRemove };

struct SnapshotDiff {
  SnapshotReader base;
  SnapshotReader target;
  // `path` is "." or starts with "./". A removed directory follows its entries.
  std::function<void(DiffAction action, std::string_view path)> report_change;
  // Follows some calls of report_change. The walk waits for it.
  std::function<Task<>()> flush_reports;
};

// Errors below the root go to `progress`.
Task<Status> list_changes(const SnapshotDiff& diff, Progress& progress);

}  // namespace shoal::tree
