#include "tools/fsck/volume_repair.h"

#include "tools/fsck/name_repair.h"
#include "tools/fsck/namespace_check.h"
#include "tools/fsck/ownership_check.h"
#include "tools/fsck/scan_checkpoint.h"
#include "tools/fsck/suspect_marking.h"

namespace shoal::fsck {
namespace {

constexpr Duration kPollInterval = 100ms;
// Bounds the time for which the evaluation of one scan occupies the configuration leader's event loop.
constexpr std::size_t kMaxTrackedObjectCount = std::size_t{1} << 17;

// Repeats a scan of `table` until no record satisfies `is_pending`.
Task<Status> wait_for_records(Router& router, const FsckOptions& options, Table table,
                              bool (*is_pending)(const pb::Record&)) {
  const std::array tables = {table};
  while (true) {
    bool has_pending_record = false;
    const auto check_page = [&](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
      has_pending_record |= std::ranges::any_of(page, is_pending);
      co_return {};
    };
    SHOAL_CO_TRY(co_await scan_volume(router, options.page_size, check_page, tables));
    if (!has_pending_record) co_return {};
    co_await sleep_for(router.get_loop(), kPollInterval);
  }
}

// The home of a widened directory keeps its entries, and its Widening record, until every replica has them.
Task<Status> restore_wide_entries(Router& router, const FsckOptions& options) {
  // A running attempt may have counted a copy that the revival lost. Every later one copies again.
  const auto is_running = [](const pb::Record& record) {
    pb::Widening widening;
    return widening.ParseFromString(record.value()) && !widening.is_suspended();
  };
  SHOAL_CO_TRY(co_await wait_for_records(router, options, Table::kWidening, is_running));
  static constexpr std::array kTables = {Table::kWidening};
  const auto restore_page = [&router](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
    for (const pb::Record& record : page) {
      pb::SetRequest request;
      request.set_restore_entries(parse_inode_id(record.key()));
      SHOAL_CO_TRY(co_await router.call_owners(kAllSlots, request));
    }
    co_return {};
  };
  co_return co_await scan_volume(router, options.page_size, restore_page, kTables);
}

Task<Result<std::uint64_t>> mark_files(const RepairRequest& request, const RouterOptions& router_options,
                                       const FsckOptions& options) {
  Session session(request.transport, router_options);
  session.layout = request.recorded_layout;
  Router& router = session.router;

  // The leaders resolve abandoned intents. A revived set answers once it has verified its ownership.
  request.report_progress("waiting for transactions and handoffs to end");
  const auto is_intent = [](const pb::Record& /*record*/) { return true; };
  SHOAL_CO_TRY(co_await wait_for_records(router, options, Table::kIntent, is_intent));
  FsckReport report;
  const auto fetch_layout = [&request]() -> Task<Result<VolumeLayout>> { co_return request.recorded_layout; };
  SHOAL_CO_TRY(co_await check_ownership(router, fetch_layout, options, report));
  if (!report.is_clean()) co_return Error{ErrorCode::kUnavailable, report.faults.front().message};
  SHOAL_CO_ASSIGN(const SetDescriptions before, co_await describe_sets(router));
  // A handoff may have brought further intents.
  SHOAL_CO_TRY(co_await wait_for_records(router, options, Table::kIntent, is_intent));

  request.report_progress("restoring the entries of wide directories");
  SHOAL_CO_TRY(co_await restore_wide_entries(router, options));
  SHOAL_CO_ASSIGN(const std::uint64_t max_id,
                  co_await mark_suspect_files(session, request, before, options.page_size));
  SHOAL_CO_ASSIGN(const SetDescriptions after, co_await describe_sets(router));
  if (!has_stable_owners(before, after))
    co_return Error{ErrorCode::kUnavailable, "slots changed their owner during the scan"};
  co_return max_id;
}

}  // namespace

Task<Result<std::uint64_t>> repair_volume(RepairRequest request) {
  FsckOptions options;
  options.max_tracked_object_count = kMaxTrackedObjectCount;
  options.is_fenced = true;
  RouterOptions router_options = make_router_options(request.recorded_layout, options.settle_timeout);
  router_options.recovery_version = request.recovery_version;
  if (request.recovery.phase() == pb::Recovery::MARKING_FILES)
    co_return co_await mark_files(request, router_options, options);
  ScanCheckpoint checkpoint(request);
  options.checkpoint = &checkpoint;
  SHOAL_CO_TRY(co_await repair_names(request, router_options, options));
  co_return std::uint64_t{0};
}

}  // namespace shoal::fsck
