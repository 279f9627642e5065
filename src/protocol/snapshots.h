// Epochs, retentions and the other rules that servers and readers of snapshots share.
//
// An epoch is a timestamp divided by kSnapshotEpochLength. A snapshot is an epoch: the effect of all commits
// up to its end. Every request carries its sender's clock, so that is a consistent cut of all sets.
#pragma once

#include <array>
#include <string_view>

#include "base/common/units.h"
#include "proto/snapshots.pb.h"
#include "protocol/placement.h"

namespace shoal {

using SnapshotEpoch = std::uint32_t;

// Part of the disk format.
constexpr Duration kSnapshotEpochLength = 10s;
constexpr std::size_t kMaxSnapshotNameLength = 128;
constexpr int kMaxManualSnapshotCount = 1024;
constexpr std::uint32_t kMaxScheduledSnapshotCount = 1024;  // Of all schedules of a project.
constexpr Duration kMaxUndoWindow = 30 * 24h;

struct SchedulePeriod {
  std::string_view name;
  std::uint32_t period_s = 0;
};
constexpr std::array kSchedulePeriods{SchedulePeriod{"minutely", 60}, SchedulePeriod{"hourly", 3600},
                                      SchedulePeriod{"daily", 24 * 3600},
                                      SchedulePeriod{"weekly", 7 * 24 * 3600}};

struct SnapshotId {
  InodeId project_id = 0;
  SnapshotEpoch epoch = 0;
};

constexpr SnapshotEpoch get_snapshot_epoch(Timestamp timestamp) {
  return static_cast<SnapshotEpoch>(timestamp / kSnapshotEpochLength.count());
}
// Returns the first timestamp after `epoch`.
constexpr Timestamp get_epoch_end(SnapshotEpoch epoch) {
  return (Timestamp{epoch} + 1) * kSnapshotEpochLength.count();
}

// True if `retention` permits one of the epochs in [begin, end).
bool retains_any_epoch(const pb::Retention& retention, SnapshotEpoch begin, SnapshotEpoch end);
inline bool retains_epoch(const pb::Retention& retention, SnapshotEpoch epoch) {
  return retains_any_epoch(retention, epoch, epoch + 1);
}
// Removes the epochs that `other` does not permit. Returns true if `retention` has changed.
bool intersect_retention(pb::Retention& retention, const pb::Retention& other);

inline bool has_policy(const pb::SnapshotCatalog& catalog) {
  return catalog.undo_window() != 0 || !catalog.schedules().empty();
}
const pb::Snapshot* find_snapshot(const pb::SnapshotCatalog& catalog, std::string_view name);
// Returns an empty name for an unknown period.
std::string_view get_schedule_name(std::uint32_t period_s);

Status validate_snapshot_name(std::string_view name);
Status validate_snapshot_policy(const pb::ChangeSnapshots::Policy& policy);

}  // namespace shoal
