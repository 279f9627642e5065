#include "server/service/usage_reporter.h"

#include <algorithm>

#include "protocol/file_cache_rules.h"
#include "state/namespace/inode_counting_store.h"

namespace shoal {
namespace {

constexpr Duration kReportTimeout = 500ms;
// The first request also opens a connection and finds the leader.
constexpr Duration kFirstReportTimeout = 3s;
constexpr Duration kSurveyHedgeDelay = 2 * kReportTimeout;
constexpr Duration kCountPagePause = 10ms;

}  // namespace

UsageReporter::UsageReporter(LeaderContext& context, ClosedFileCollector& closed_files)
    : context_(context),
      closed_files_(closed_files),
      fetcher_(context.router, pb::USAGE_SCOPE_SURVEY, 0, kSurveyHedgeDelay),
      refreshed_(context.loop),
      reported_(context.loop) {
  tasks_.spawn(count_existing_inodes());
}

Result<pb::VolumeUsage> UsageReporter::get_own_usage() const {
  const StorageSpace space = context_.log.get_space();
  pb::VolumeUsage usage;
  usage.set_total_bytes(space.total_bytes);
  usage.set_available_bytes(space.available_bytes);
  usage.set_usable_bytes(std::max<std::int64_t>(space.usable_bytes, 0));
  SHOAL_ASSIGN(const pb::InodeCount inode_count, get_inode_count(context_.state.store));
  usage.set_inode_count(inode_count.count());
  const FileSpace pending = closed_files_.estimate_pending_space();
  usage.set_pending_bytes(pending.first_chunk_bytes + pending.striped_bytes);
  usage.set_pending_striped_bytes(pending.striped_bytes);
  return usage;
}

Task<Status> UsageReporter::report_usage(pb::UsageScope scope, pb::SetResponse& response) {
  if (scope == pb::USAGE_SCOPE_SET) {
    SHOAL_CO_ASSIGN(*response.mutable_usage(), get_own_usage());
    co_return {};
  }
  SharedUsage& shared = scope == pb::USAGE_SCOPE_SURVEY ? surveyed_usage_ : fetched_usage_;
  if (context_.loop.now() >= shared.expiry) {
    const std::uint64_t refresh_count = shared.refresh_count;
    if (!shared.is_refreshing) tasks_.spawn(refresh_usage(scope, shared));
    while (shared.is_refreshing && shared.refresh_count == refresh_count) co_await refreshed_.wait();
    if (shared.refresh_count == refresh_count) co_return ErrorCode::kUnavailable;
  }
  *response.mutable_usage() = shared.usage;
  response.set_is_nearly_full(shared.has_nearly_full_set);
  co_return {};
}

Task<> UsageReporter::refresh_usage(pb::UsageScope scope, SharedUsage& shared) {
  shared.is_refreshing = true;
  const MonotonicTime start_time = context_.loop.now();
  Result<pb::VolumeUsage> usage =
      co_await (scope == pb::USAGE_SCOPE_SURVEY ? survey_sets() : fetcher_.fetch_usage());
  if (usage) {
    shared.usage = *std::move(usage);
    shared.has_nearly_full_set =
        scope == pb::USAGE_SCOPE_SURVEY ? has_surveyed_nearly_full_set() : fetcher_.has_nearly_full_set();
    shared.expiry = start_time + kMaxUsageAgePerSet * std::ssize(context_.layout.list_current_sets());
    ++shared.refresh_count;
  }
  shared.is_refreshing = false;
  refreshed_.notify_all();
}

Task<Result<pb::VolumeUsage>> UsageReporter::survey_sets() {
  const std::vector<SetId> set_ids = context_.layout.list_current_sets();
  for (const SetId set_id : set_ids) {
    if (SetReport& report = reports_[set_id]; !report.is_requested)
      tasks_.spawn(request_report(set_id, report));
  }
  pb::VolumeUsage sum;
  for (const SetId set_id : set_ids) {
    const SetReport& report = reports_[set_id];
    while (report.silent_since) {
      const Duration timeout = report.usage ? kReportTimeout : kFirstReportTimeout;
      const Duration remaining_time = *report.silent_since + timeout - context_.loop.now();
      if (remaining_time <= 0s || !co_await reported_.wait_for(remaining_time)) break;
    }
    if (!report.usage) continue;
    sum.set_total_bytes(sum.total_bytes() + report.usage->total_bytes());
    sum.set_available_bytes(sum.available_bytes() + report.usage->available_bytes());
    sum.set_usable_bytes(sum.usable_bytes() + report.usage->usable_bytes());
    sum.set_pending_bytes(sum.pending_bytes() + report.usage->pending_bytes());
    sum.set_pending_striped_bytes(sum.pending_striped_bytes() + report.usage->pending_striped_bytes());
    sum.set_inode_count(sum.inode_count() + report.usage->inode_count());
  }
  co_return sum;
}

bool UsageReporter::has_surveyed_nearly_full_set() const {
  return std::ranges::any_of(context_.layout.list_current_sets(), [&](SetId set_id) {
    const auto report = reports_.find(set_id);
    return report != reports_.end() && report->second.usage &&
           std::cmp_less(report->second.usage->usable_bytes(), kMinSpaceForBuffering);
  });
}

Task<> UsageReporter::request_report(SetId set_id, SetReport& report) {
  report.is_requested = true;
  if (!report.silent_since) report.silent_since = context_.loop.now();
  pb::SetRequest request;
  request.set_get_usage(pb::USAGE_SCOPE_SET);
  const SetReply reply = co_await context_.router.call_set(set_id, std::move(request));
  report.is_requested = false;
  if (reply.get_status()) report = {.usage = reply.response.usage()};
  reported_.notify_all();
}

Task<> UsageReporter::count_existing_inodes() {
  while (!context_.state.is_initialized()) co_await context_.command_applied.wait();
  while (true) {
    const Result<pb::InodeCount> inode_count = get_inode_count(context_.state.store);
    if (!inode_count || inode_count->is_complete()) co_return;
    co_await sleep_for(context_.loop, kCountPagePause);
    pb::SetCommand command;
    command.mutable_count_inodes();
    co_await context_.propose(command);
  }
}

}  // namespace shoal
