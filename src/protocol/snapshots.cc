#include "protocol/snapshots.h"

#include <absl/container/btree_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/common/escape.h"

namespace shoal {

bool retains_any_epoch(const pb::Retention& retention, SnapshotEpoch begin, SnapshotEpoch end) {
  if (begin >= end) return false;
  const auto listed = std::ranges::lower_bound(retention.epochs(), begin);
  return end > retention.horizon() || (listed != retention.epochs().end() && *listed < end);
}

bool intersect_retention(pb::Retention& retention, const pb::Retention& other) {
  absl::btree_set<SnapshotEpoch> epochs(retention.epochs().begin(), retention.epochs().end());
  epochs.insert(other.epochs().begin(), other.epochs().end());
  absl::erase_if(epochs, [&](SnapshotEpoch epoch) {
    return !retains_epoch(retention, epoch) || !retains_epoch(other, epoch);
  });
  if (other.horizon() <= retention.horizon() && std::ranges::equal(epochs, retention.epochs())) return false;
  retention.set_horizon(std::max(retention.horizon(), other.horizon()));
  retention.mutable_epochs()->Assign(epochs.begin(), epochs.end());
  return true;
}

const pb::Snapshot* find_snapshot(const pb::SnapshotCatalog& catalog, std::string_view name) {
  const auto snapshot = std::ranges::find(catalog.snapshots(), name, &pb::Snapshot::name);
  return snapshot == catalog.snapshots().end() ? nullptr : &*snapshot;
}

std::string_view get_schedule_name(std::uint32_t period_s) {
  const auto* period = std::ranges::find(kSchedulePeriods, period_s, &SchedulePeriod::period_s);
  return period == kSchedulePeriods.end() ? std::string_view() : period->name;
}

Status validate_snapshot_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-+:@").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kMaxSnapshotNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed))
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "snapshot name \"{}\" must have 1 to {} letters, digits or ._-+:@ and start with a letter or "
      "digit",
      escape_name(name), kMaxSnapshotNameLength);
}

Status validate_snapshot_policy(const pb::ChangeSnapshots::Policy& policy) {
  if (const Duration window(policy.undo_window());
      window != 0s && (window < kSnapshotEpochLength || window > kMaxUndoWindow)) {
    return make_error(ErrorCode::kInvalidArgument, "the undo window must be 0, or from {} s to {} days",
                      kSnapshotEpochLength / 1s, kMaxUndoWindow / 24h);
  }
  absl::btree_set<std::uint32_t> periods;
  std::uint64_t total_count = 0;
  for (const pb::SnapshotSchedule& schedule : policy.schedules()) {
    const std::string_view name = get_schedule_name(schedule.period_s());
    if (name.empty())
      return make_error(ErrorCode::kInvalidArgument, "no schedule has period_s={}", schedule.period_s());
    if (!periods.insert(schedule.period_s()).second)
      return make_error(ErrorCode::kInvalidArgument, "the schedule {} is given twice", name);
    if (schedule.kept_count() == 0)
      return make_error(ErrorCode::kInvalidArgument, "the schedule {} keeps 0 snapshots; omit it instead",
                        name);
    total_count += schedule.kept_count();
  }
  if (total_count <= kMaxScheduledSnapshotCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "the schedules keep {} snapshots; the limit is {}",
                    total_count, kMaxScheduledSnapshotCount);
}

}  // namespace shoal
