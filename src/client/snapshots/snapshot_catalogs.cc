#include "client/snapshots/snapshot_catalogs.h"

#include <fmt/chrono.h>

#include "base/common/escape.h"
#include "client/snapshots/undo_timeline.h"
#include "routing/retry_id_allocator.h"

namespace shoal {
namespace {

// A new leader of the home logs its first tick after 5 s.
constexpr Duration kTickTimeout = 30s;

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

Task<Result<SnapshotEpoch>> fetch_epoch(Router& router, InodeId project_id, SnapshotSelector selector) {
  SHOAL_CO_ASSIGN(pb::SnapshotCatalog catalog, co_await fetch_snapshot_catalog(router, project_id));
  if (!selector.compute_time) co_return find_named_epoch(catalog, selector.name);
  const Duration current_time = router.estimate_server_time();
  SHOAL_CO_ASSIGN(const Duration time, selector.compute_time(current_time));
  for (const MonotonicTime deadline = router.get_loop().now() + kTickTimeout;;) {
    if (catalog.undo_window() == 0) co_return Error{ErrorCode::kNotFound, "the project has no undo window"};
    Result<SnapshotEpoch> epoch = find_undo_epoch(catalog, time, current_time);
    if (epoch.code() != ErrorCode::kWouldBlock || router.get_loop().now() >= deadline) co_return epoch;
    co_await sleep_for(router.get_loop(), 1s);
    SHOAL_CO_ASSIGN(catalog, co_await fetch_snapshot_catalog(router, project_id));
  }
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
  SHOAL_CO_ASSIGN(const SnapshotEpoch epoch, co_await fetch_epoch(router, project_id, std::move(selector)));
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
