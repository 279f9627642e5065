#include "state/history/snapshot_catalog.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "protocol/projects.h"
#include "state/namespace/inodes.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr Duration kMaxClockDrift = 2s;
// Leaves time for the requests between a `prepare` and the change that it prepares.
constexpr Duration kEmptyCatalogLifetime = 30s;
// A wall clock that jumps back and forth takes a snapshot of an earlier period at most this often in a
// period.
constexpr int kMaxSnapshotsPerPeriod = 12;
// Weeks start on a Monday, and the Unix epoch was a Thursday.
constexpr Duration kPeriodOrigin = 4 * 24h;

void add_snapshot(const SetState& state, pb::SnapshotCatalog& catalog, std::string name,
                  std::uint32_t period_s) {
  pb::Snapshot& snapshot = *catalog.add_snapshots();
  snapshot.set_name(std::move(name));
  snapshot.set_epoch(get_snapshot_epoch(state.get_clock()));
  snapshot.set_time(
      static_cast<std::int64_t>(get_epoch_end(snapshot.epoch()) - state.get_counters().clock_offset()));
  snapshot.set_period_s(period_s);
  snapshot.set_uptime(catalog.uptime());
  if (period_s != 0 && state.command_version >= 4) snapshot.set_state(pb::Snapshot::UNVERIFIED);
}

Status add_manual_snapshot(const SetState& state, pb::SnapshotCatalog& catalog, const std::string& name) {
  if (find_snapshot(catalog, name) != nullptr)
    return make_error(ErrorCode::kExists, "the snapshot \"{}\" exists", name);
  if (std::ranges::count(catalog.snapshots(), 0U, &pb::Snapshot::period_s) >= kMaxManualSnapshotCount) {
    return make_error(ErrorCode::kInvalidArgument, "the project has {} manual snapshots, which is the limit",
                      kMaxManualSnapshotCount);
  }
  add_snapshot(state, catalog, name, 0);
  return {};
}

Status remove_snapshot(pb::SnapshotCatalog& catalog, const std::string& name) {
  const auto snapshot = std::ranges::find(catalog.snapshots(), name, &pb::Snapshot::name);
  if (snapshot == catalog.snapshots().end())
    return make_error(ErrorCode::kNotFound, "the project has no snapshot \"{}\"", name);
  catalog.mutable_snapshots()->erase(snapshot);
  return {};
}

void add_mark(const SetState& state, pb::SnapshotCatalog& catalog) {
  pb::ClockMark& mark = *catalog.add_marks();
  mark.set_uptime(catalog.uptime());
  mark.set_timestamp(state.get_clock());
  mark.set_clock_offset(state.get_counters().clock_offset());
}

Timestamp extrapolate_clock(const pb::ClockMark& mark, std::int64_t uptime) {
  return mark.timestamp() + (uptime - mark.uptime());
}

// `elapsed_time` is 0 if the time since the previous tick is unknown.
void advance_horizon(const SetState& state, pb::SnapshotCatalog& catalog, Duration elapsed_time) {
  if (catalog.undo_window() == 0) return;
  pb::ClockMark last_mark = *catalog.marks().rbegin();
  const Timestamp expected_clock = extrapolate_clock(last_mark, catalog.uptime());
  const Duration drift(state.get_clock() - expected_clock);
  // No tick covers the time of a catalog's move between sets.
  const bool may_have_moved = state.get_identity().last_acquired_at() >=
                              expected_clock - Duration(elapsed_time + kMaxClockDrift).count();
  if (state.command_version >= 4 && drift > kMaxClockDrift && elapsed_time != 0s && !may_have_moved) {
    // A mark without drift records that the clock has jumped to the next mark while the home was running.
    last_mark.set_uptime(catalog.uptime());
    last_mark.set_timestamp(expected_clock);
    *catalog.add_marks() = last_mark;
  }
  if (std::chrono::abs(drift) > kMaxClockDrift ||
      last_mark.clock_offset() != state.get_counters().clock_offset())
    add_mark(state, catalog);

  const std::int64_t start_uptime = catalog.uptime() - catalog.undo_window();
  const auto next_mark = std::ranges::upper_bound(catalog.marks(), start_uptime, {}, &pb::ClockMark::uptime);
  if (next_mark == catalog.marks().begin()) return;
  const Timestamp start =
      std::min(extrapolate_clock(*std::prev(next_mark), start_uptime),
               next_mark == catalog.marks().end() ? state.get_clock() : next_mark->timestamp());
  // The state at the start of the window is that of the epoch that had ended by then.
  const Timestamp margin = Duration(kMaxClockDrift + kSnapshotEpochLength).count();
  catalog.set_horizon(std::max(catalog.horizon(), get_snapshot_epoch(start - std::min(start, margin))));
  while (catalog.marks_size() > 1 && catalog.marks(1).timestamp() <= get_epoch_end(catalog.horizon()))
    catalog.mutable_marks()->erase(catalog.marks().begin());
}

void apply_policy(const SetState& state, pb::SnapshotCatalog& catalog,
                  const pb::ChangeSnapshots::Policy& policy) {
  if (policy.replaces_schedules()) *catalog.mutable_schedules() = policy.schedules();
  if (!policy.has_undo_window()) return;
  if (catalog.undo_window() == 0 || policy.undo_window() == 0) {
    catalog.clear_marks();
    catalog.set_horizon(get_snapshot_epoch(state.get_clock()));
    add_mark(state, catalog);
  }
  catalog.set_undo_window(policy.undo_window());
}

void expire_snapshots(const SetState& state, pb::SnapshotCatalog& catalog,
                      const pb::SnapshotSchedule& schedule) {
  std::uint32_t later_count = 0;
  std::uint32_t later_exact_count = 0;
  for (int index = catalog.snapshots_size() - 1; index >= 0; --index) {
    const pb::Snapshot& snapshot = catalog.snapshots(index);
    // A snapshot counts once its epoch has ended, so that its predecessor does not expire before it can be
    // read.
    if (snapshot.period_s() != schedule.period_s() || get_epoch_end(snapshot.epoch()) > state.get_clock())
      continue;
    const bool is_recent = later_count++ < schedule.kept_count();
    const bool is_recent_and_exact =
        snapshot.state() == pb::Snapshot::EXACT && later_exact_count++ < schedule.kept_count();
    if (!is_recent && !is_recent_and_exact) catalog.mutable_snapshots()->DeleteSubrange(index, 1);
  }
}

void run_schedule(const SetState& state, pb::SnapshotCatalog& catalog, const pb::SnapshotSchedule& schedule) {
  const Duration period = std::chrono::seconds(schedule.period_s());
  const auto get_period_index = [period](Duration time) { return (time - kPeriodOrigin) / period; };
  const auto is_scheduled = [&](const pb::Snapshot& snapshot) {
    return snapshot.period_s() == schedule.period_s();
  };
  auto& snapshots = *catalog.mutable_snapshots();
  const Duration time(get_epoch_end(get_snapshot_epoch(state.get_clock())) -
                      state.get_counters().clock_offset());
  const auto latest = std::find_if(snapshots.rbegin(), snapshots.rend(), is_scheduled);
  if (latest == snapshots.rend() ||
      (state.command_version >= 4 && get_period_index(time) > get_period_index(Duration(latest->time()))) ||
      (get_period_index(time) != get_period_index(Duration(latest->time())) &&
       Duration(catalog.uptime() - latest->uptime()) >= period / kMaxSnapshotsPerPeriod)) {
    std::string name = fmt::format("{}-{:%Y-%m-%d-%H%M}", get_schedule_name(schedule.period_s()),
                                   fmt::gmtime(static_cast<std::time_t>(time / 1s)));
    if (find_snapshot(catalog, name) == nullptr)
      add_snapshot(state, catalog, std::move(name), schedule.period_s());
  }
  expire_snapshots(state, catalog, schedule);
}

}  // namespace

std::string make_catalog_key(InodeId project_id) { return make_key(Table::kSnapshotCatalog, project_id); }

Result<std::optional<pb::SnapshotCatalog>> find_catalog(SetState& state, InodeId project_id) {
  return get_record<pb::SnapshotCatalog>(state.store, make_catalog_key(project_id));
}

Result<std::vector<pb::SnapshotCatalog>> list_catalogs(SetState& state) {
  std::vector<pb::SnapshotCatalog> catalogs;
  SHOAL_TRY(scan_owned_records(state.store, Table::kSnapshotCatalog, state.get_owned_slots(),
                               [&](std::string_view /*key*/, std::string_view value) {
                                 catalogs.push_back(parse_record<pb::SnapshotCatalog>(value));
                                 return true;
                               }));
  return catalogs;
}

Result<pb::Retention> get_home_retention(SetState& state, InodeId project_id) {
  SHOAL_ASSIGN(const std::optional<pb::SnapshotCatalog> catalog, find_catalog(state, project_id));
  pb::Retention retention;
  retention.set_project_id(project_id);
  retention.set_has_no_catalog(!catalog);
  retention.set_horizon(catalog && catalog->undo_window() != 0 ? catalog->horizon()
                                                               : get_snapshot_epoch(state.get_clock()));
  if (!catalog) return retention;
  absl::btree_set<SnapshotEpoch> epochs;
  for (const pb::Snapshot& snapshot : catalog->snapshots()) epochs.insert(snapshot.epoch());
  retention.mutable_epochs()->Assign(epochs.begin(), epochs.end());
  return retention;
}

Status change_snapshots(SetState& state, const pb::ChangeSnapshots& request) {
  if (request.project_id() != kNoProject) {
    SHOAL_ASSIGN(const std::optional<pb::Inode> root, find_inode(state, request.project_id()));
    if (!root || !is_project_root(root->attributes()))
      return make_error(ErrorCode::kNotFound, "no project has project_id={}", request.project_id());
  }
  SHOAL_ASSIGN(std::optional<pb::SnapshotCatalog> stored_catalog, find_catalog(state, request.project_id()));
  if ((request.has_added_name() || request.has_policy()) &&
      (!stored_catalog || stored_catalog->created_at() > request.prepared_at()))
    return ErrorCode::kConflict;
  pb::SnapshotCatalog catalog = std::move(stored_catalog).value_or(pb::SnapshotCatalog());
  if (catalog.created_at() == 0) {
    catalog.set_project_id(request.project_id());
    catalog.set_created_at(state.get_clock());
  }
  if (request.has_added_name()) SHOAL_TRY(add_manual_snapshot(state, catalog, request.added_name()));
  if (request.has_removed_name()) SHOAL_TRY(remove_snapshot(catalog, request.removed_name()));
  if (request.has_policy()) apply_policy(state, catalog, request.policy());
  catalog.set_changed_uptime(catalog.uptime());
  put_record(state.store, make_catalog_key(request.project_id()), catalog);
  return {};
}

Status advance_catalogs(SetState& state, Duration elapsed_time) {
  SHOAL_ASSIGN(std::vector<pb::SnapshotCatalog> catalogs, list_catalogs(state));
  for (pb::SnapshotCatalog& catalog : catalogs) {
    if (!needs_ticks(catalog)) continue;
    catalog.set_uptime(catalog.uptime() + elapsed_time.count());
    advance_horizon(state, catalog, elapsed_time);
    for (const pb::SnapshotSchedule& schedule : catalog.schedules()) run_schedule(state, catalog, schedule);
    if (has_policy(catalog) ||
        Duration(catalog.uptime() - catalog.changed_uptime()) < kEmptyCatalogLifetime) {
      put_record(state.store, make_catalog_key(catalog.project_id()), catalog);
    } else {
      state.store.remove(make_catalog_key(catalog.project_id()));
    }
  }
  return {};
}

Status verify_snapshots(SetState& state, const pb::VerifySnapshots& request) {
  for (const pb::VerifySnapshots::Verdict& verdict : request.verdicts()) {
    if (!state.owns(get_slot(verdict.project_id()))) continue;
    SHOAL_ASSIGN(std::optional<pb::SnapshotCatalog> catalog, find_catalog(state, verdict.project_id()));
    if (!catalog) continue;
    for (pb::Snapshot& snapshot : *catalog->mutable_snapshots()) {
      if (snapshot.period_s() == 0 || snapshot.epoch() > request.last_epoch()) continue;
      const bool is_stale = std::ranges::binary_search(verdict.stale_epochs(), snapshot.epoch());
      snapshot.set_state(is_stale ? pb::Snapshot::STALE : pb::Snapshot::EXACT);
    }
    for (const pb::SnapshotSchedule& schedule : catalog->schedules())
      expire_snapshots(state, *catalog, schedule);
    put_record(state.store, make_catalog_key(verdict.project_id()), *catalog);
  }
  return {};
}

}  // namespace shoal
