#include "client/snapshots/snapshot_catalogs.h"

#include <fmt/chrono.h>

#include "base/common/escape.h"
#include "routing/retry_id_allocator.h"

namespace shoal {
namespace {

// Of two values of get_skipped_time for one clock. A failover loses a few seconds of uptime.
constexpr Duration kSkippedTimeTolerance = 15s;

// Returns the timestamp of the change.
Task<Result<Timestamp>> send_change(Router& router, InodeId project_id, pb::ChangeSnapshots change) {
  pb::SetRequest request;
  *request.mutable_change_snapshots() = std::move(change);
  request.mutable_change_snapshots()->set_project_id(project_id);
  request.mutable_deadline();
  RetryIdAllocator(router.get_loop().generate_random()).acquire_channel(request, router.get_clock());
  const SetReply reply = co_await router.call_slot(get_slot(project_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return reply.response.outcome().decision().timestamp();
}

// The replies to start_history also give the change a greater timestamp than every acknowledged commit.
Task<Result<Timestamp>> send_prepared_change(Router& router, InodeId project_id, pb::ChangeSnapshots change) {
  while (true) {
    pb::ChangeSnapshots preparation;
    preparation.set_prepare(true);
    SHOAL_CO_ASSIGN(const Timestamp prepared_at,
                    co_await send_change(router, project_id, std::move(preparation)));
    pb::SetRequest start;
    start.set_start_history(project_id);
    SHOAL_CO_TRY(co_await router.call_owners(kAllSlots, std::move(start)));
    change.set_prepared_at(prepared_at);
    Result<Timestamp> timestamp = co_await send_change(router, project_id, change);
    if (timestamp.code() != ErrorCode::kConflict) co_return timestamp;
  }
}

Result<SnapshotEpoch> find_named_epoch(const pb::SnapshotCatalog& catalog, const std::string& name) {
  if (const pb::Snapshot* snapshot = find_snapshot(catalog, name)) return snapshot->epoch();
  return make_error(ErrorCode::kNotFound, "the project has no snapshot \"{}\"", escape_name(name));
}

// The wall time that passed without the home's uptime until `mark`, apart from a constant.
Duration get_skipped_time(const pb::ClockMark& mark) {
  return Duration(mark.timestamp() - mark.clock_offset() - mark.uptime());
}

// True if `timestamp` is after the uptime that the mark covers, and before the next mark.
bool is_skipped(const pb::SnapshotCatalog& catalog, int mark_index, Timestamp timestamp) {
  if (mark_index + 1 == catalog.marks_size()) return false;
  const pb::ClockMark& mark = catalog.marks(mark_index);
  return timestamp > mark.timestamp() + (catalog.marks(mark_index + 1).uptime() - mark.uptime());
}

// True if the home has recorded that it was running while its clock jumped from the mark to the next one.
// Only such a mark has no drift from its predecessor.
bool is_recorded_jump(const pb::SnapshotCatalog& catalog, int mark_index) {
  if (mark_index == 0) return false;
  const pb::ClockMark& mark = catalog.marks(mark_index);
  const pb::ClockMark& previous_mark = catalog.marks(mark_index - 1);
  return mark.clock_offset() == previous_mark.clock_offset() &&
         get_skipped_time(mark) == get_skipped_time(previous_mark);
}

// True if the gap after the mark can have skipped `time` in correcting an earlier setback of the clock.
bool may_correct_setback(const pb::SnapshotCatalog& catalog, int mark_index, Duration time) {
  const Duration skipped_time = get_skipped_time(catalog.marks(mark_index));
  const pb::ClockMark& next_mark = catalog.marks(mark_index + 1);
  return get_skipped_time(next_mark) > skipped_time + kSkippedTimeTolerance &&
         std::any_of(catalog.marks().begin(), catalog.marks().begin() + mark_index,
                     [&](const pb::ClockMark& earlier_mark) {
                       return get_skipped_time(earlier_mark) > skipped_time + kSkippedTimeTolerance &&
                              time < get_skipped_time(earlier_mark) + Duration(next_mark.uptime());
                     });
}

// Returns the index of the mark before a setback that a recorded jump after `mark_index` has undone.
std::optional<int> find_restored_mark(const pb::SnapshotCatalog& catalog, int mark_index) {
  if (!is_recorded_jump(catalog, mark_index)) return std::nullopt;
  const Duration corrected_time = get_skipped_time(catalog.marks(mark_index + 1));
  for (int index = mark_index - 1; index >= 0; --index) {
    if (std::chrono::abs(get_skipped_time(catalog.marks(index)) - corrected_time) <= kSkippedTimeTolerance)
      return index;
  }
  return std::nullopt;
}

// Between two marks, the home was down or its clock jumped ahead. The epochs in between are those of the
// skipped times only if it was down, and then no later mark takes the skipped time back.
bool is_corrected_jump(const pb::SnapshotCatalog& catalog, int mark_index) {
  const pb::ClockMark& next_mark = catalog.marks(mark_index + 1);
  return std::any_of(catalog.marks().begin() + mark_index + 2, catalog.marks().end(),
                     [&](const pb::ClockMark& later_mark) {
                       return later_mark.clock_offset() != next_mark.clock_offset() &&
                              get_skipped_time(later_mark) < get_skipped_time(next_mark);
                     });
}

// After a wall clock has been set back, a time selects its last occurrence.
Result<SnapshotEpoch> find_epoch_at(const pb::SnapshotCatalog& catalog, std::int64_t time,
                                    Duration current_time) {
  if (catalog.undo_window() == 0) return Error{ErrorCode::kNotFound, "the project has no undo window"};
  if (Duration(time) > current_time) {
    return make_error(ErrorCode::kInvalidArgument, "{} is in the future: the servers' time is {}",
                      format_file_time(time), format_file_time(current_time.count()));
  }
  for (int index = catalog.marks_size() - 1; index >= 0 && time > 0; --index) {
    const pb::ClockMark& mark = catalog.marks(index);
    const Timestamp timestamp = time + mark.clock_offset();
    if (timestamp < mark.timestamp() || timestamp < get_epoch_end(catalog.horizon())) continue;
    if (!is_skipped(catalog, index, timestamp)) return get_snapshot_epoch(timestamp) - 1;
    const pb::ClockMark& next_mark = catalog.marks(index + 1);
    const std::string gap_start =
        format_file_time((get_skipped_time(mark) + Duration(next_mark.uptime())).count());
    const std::string gap_end =
        format_file_time(static_cast<std::int64_t>(next_mark.timestamp() - next_mark.clock_offset()));
    if (is_corrected_jump(catalog, index)) {
      return make_error(ErrorCode::kOutOfRange,
                        "the servers' clocks skipped {}: they jumped from {} to {}, and were set back later. "
                        "Select the time that they showed",
                        format_file_time(time), gap_start, gap_end);
    }
    const bool may_be_correction = may_correct_setback(catalog, index, Duration(time));
    const std::optional<int> restored_index =
        may_be_correction ? find_restored_mark(catalog, index) : std::nullopt;
    // The clocks were behind before the jump or are ahead since, and the marks do not show which.
    if (!restored_index && is_recorded_jump(catalog, index) &&
        get_skipped_time(next_mark) > get_skipped_time(mark) + kSkippedTimeTolerance) {
      return make_error(ErrorCode::kOutOfRange,
                        "{} is ambiguous: the servers' clocks skipped it in a jump from {} to {}. Select the "
                        "time that they showed",
                        format_file_time(time), gap_start, gap_end);
    }
    if (!may_be_correction) return get_snapshot_epoch(timestamp) - 1;
    if (!restored_index) {
      return make_error(
          ErrorCode::kOutOfRange,
          "{} is ambiguous: the servers' clocks had been set back, and from {} to {} the project's "
          "home was down or they jumped ahead. Select a time outside that range",
          format_file_time(time), gap_start, gap_end);
    }
    // The timestamps have continued through the setback, so the search resumes at the mark before it.
    index = *restored_index + 1;
  }
  return make_error(ErrorCode::kOutOfRange, "{} is before the undo window, which starts at {}",
                    format_file_time(time), format_file_time(get_undo_window_start(catalog)));
}

Result<SnapshotEpoch> find_epoch(const pb::SnapshotCatalog& catalog, const SnapshotSelector& selector,
                                 Duration current_time) {
  if (!selector.compute_time) return find_named_epoch(catalog, selector.name);
  SHOAL_ASSIGN(const Duration time, selector.compute_time(current_time));
  return find_epoch_at(catalog, time.count(), current_time);
}

}  // namespace

Task<Result<InodeId>> look_up_snapshot_project(Client& client, std::string path) {
  if (!path.empty() && path.find_first_not_of('/') == std::string::npos) co_return InodeId{0};
  SHOAL_CO_ASSIGN(const Attributes root, co_await client.lookup_project(std::move(path)));
  co_return root.inode_id;
}

Task<Result<pb::SnapshotCatalog>> fetch_snapshot_catalog(Router& router, InodeId project_id) {
  pb::SetRequest request;
  request.set_get_snapshots(project_id);
  SetReply reply = co_await router.call_slot(get_slot(project_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return std::move(*reply.response.mutable_snapshot_catalog());
}

Task<Result<SnapshotReader>> open_snapshot(Router& router, InodeId project_id, SnapshotSelector selector) {
  SHOAL_CO_ASSIGN(const pb::SnapshotCatalog catalog, co_await fetch_snapshot_catalog(router, project_id));
  SHOAL_CO_ASSIGN(const SnapshotEpoch epoch, find_epoch(catalog, selector, router.estimate_server_time()));
  const SnapshotReader reader(router, {project_id, epoch});
  SHOAL_CO_TRY(co_await reader.wait_until_readable({}));
  co_return reader;
}

std::int64_t get_undo_window_start(const pb::SnapshotCatalog& catalog) {
  const std::uint64_t clock_offset = catalog.marks().empty() ? 0 : catalog.marks(0).clock_offset();
  return static_cast<std::int64_t>(get_epoch_end(catalog.horizon()) - clock_offset);
}

Task<Result<pb::Snapshot>> create_snapshot(Router& router, InodeId project_id, std::string name) {
  SHOAL_CO_TRY(validate_snapshot_name(name));
  pb::ChangeSnapshots change;
  change.set_added_name(name);
  SHOAL_CO_ASSIGN(const Timestamp added_at,
                  co_await send_prepared_change(router, project_id, std::move(change)));
  const SnapshotReader reader(router, {project_id, get_snapshot_epoch(added_at)});
  if (const Status status = co_await reader.wait_until_readable(kAllSlots); !status) {
    co_return make_error(status.code(), "the snapshot is listed, but may include changes after this call: {}",
                         status.error().to_string());
  }
  SHOAL_CO_ASSIGN(const pb::SnapshotCatalog catalog, co_await fetch_snapshot_catalog(router, project_id));
  SHOAL_CO_TRY(find_named_epoch(catalog, name));
  co_return *find_snapshot(catalog, name);
}

Task<Status> remove_snapshot(Router& router, InodeId project_id, std::string name) {
  SHOAL_CO_TRY(validate_snapshot_name(name));
  pb::ChangeSnapshots change;
  change.set_removed_name(std::move(name));
  co_return to_status(co_await send_change(router, project_id, std::move(change)));
}

Task<Status> set_snapshot_policy(Router& router, InodeId project_id, pb::ChangeSnapshots::Policy policy) {
  SHOAL_CO_TRY(validate_snapshot_policy(policy));
  const bool needs_history = policy.undo_window() != 0 || !policy.schedules().empty();
  pb::ChangeSnapshots change;
  *change.mutable_policy() = std::move(policy);
  if (needs_history) {
    // Every set already keeps the history for a window or a schedule that is on.
    SHOAL_CO_ASSIGN(const pb::SnapshotCatalog catalog, co_await fetch_snapshot_catalog(router, project_id));
    if ((change.policy().undo_window() == 0 || catalog.undo_window() != 0) &&
        (change.policy().schedules().empty() || !catalog.schedules().empty())) {
      change.set_prepared_at(catalog.created_at());
      const Status status = to_status(co_await send_change(router, project_id, change));
      if (status.code() != ErrorCode::kConflict) co_return status;
    }
    co_return to_status(co_await send_prepared_change(router, project_id, std::move(change)));
  }
  // The end of a policy needs only the home, and no catalog.
  change.set_prepared_at(UINT64_MAX);
  const Status status = to_status(co_await send_change(router, project_id, std::move(change)));
  co_return status.code() == ErrorCode::kConflict ? Status() : status;
}

Task<Result<std::uint64_t>> fetch_history_size(Router& router, InodeId project_id) {
  pb::SetRequest request;
  request.set_get_history_size(project_id);
  SHOAL_CO_ASSIGN(const std::vector<SetReply> replies,
                  co_await router.call_owners(kAllSlots, std::move(request)));
  std::uint64_t size = 0;
  for (const SetReply& reply : replies) size += reply.response.history_bytes();
  co_return size;
}

std::string format_file_time(std::int64_t time) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S %z}",
                     fmt::localtime(static_cast<std::time_t>(Duration(time) / 1s)));
}

}  // namespace shoal
