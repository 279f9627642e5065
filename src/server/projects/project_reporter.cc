#include "server/projects/project_reporter.h"

#include "protocol/protocol_limits.h"
#include "routing/call_age.h"

namespace shoal {

pb::ProjectUsageReport make_empty_report(const SetState& state) {
  pb::ProjectUsageReport report;
  report.set_set_id(state.get_set_id());
  report.set_timestamp(state.get_clock());
  report.set_slot_count(state.get_owned_slots().count_values());
  return report;
}

pb::ProjectUsageRow make_usage_row(ProjectId project_id, const pb::ProjectUsage& usage,
                                   std::pair<std::uint32_t, std::uint32_t> owner) {
  pb::ProjectUsageRow row;
  row.set_uid(owner.first);
  row.set_gid(owner.second);
  row.set_project_id(project_id);
  *row.mutable_usage() = usage;
  return row;
}

ProjectReporter::ProjectReporter(LeaderContext& context) : context_(context) {
  // The previous leader may not have reported its last changes.
  for (const auto& [project_id, sums] : context_.state.project_usage.get_sums())
    request_report(project_id, kProjectReportPeriod);
  tasks_.spawn(run_reports());
}

void ProjectReporter::handle_applied_command() {
  absl::btree_set<ProjectId>& changed_ids = context_.state.project_usage.changed_ids;
  for (const ProjectId project_id : changed_ids) request_report(project_id, kProjectReportPeriod);
  changed_ids.clear();
}

void ProjectReporter::request_report(ProjectId project_id, Duration min_interval, bool needs_current_usage) {
  ProjectState& project = projects_[project_id];
  project.needs_current_usage |= needs_current_usage;
  if (project.min_interval && *project.min_interval <= min_interval) return;
  project.min_interval = min_interval;
  requested_ids_.insert(project_id);
  requested_.notify_all();
}

Task<pb::ProjectStatus> ProjectReporter::fetch_status(ProjectId project_id) {
  const MonotonicTime start_time = context_.loop.now();
  const View& view = get_view(project_id);
  request_report(project_id, 0s);
  do {
    co_await answered_.wait();
  } while (!view.status || view.reported_at < start_time);
  co_return *view.status;
}

void ProjectReporter::expire_status(ProjectId project_id) {
  const auto project = projects_.find(project_id);
  if (project == projects_.end()) return;
  project->second.view.status.reset();
  project->second.is_answer_expired = true;
}

Duration ProjectReporter::get_removal_delay() const {
  return std::max(context_.renewals_blocked_at + kSpaceWaitTimeout - context_.loop.now(), Duration::zero());
}

Task<> ProjectReporter::run_reports() {
  while (true) {
    std::optional<Duration> timeout;
    // By the owner of the home, and needs_current_usage.
    std::map<std::pair<SetId, bool>, std::multimap<Slot, pb::ProjectUsageRow>> batches;
    absl::erase_if(requested_ids_, [&](ProjectId project_id) {
      ProjectState& project = projects_.at(project_id);
      if (project.is_reporting) return false;
      const Duration delay =
          project.sent_at ? *project.sent_at + *project.min_interval - context_.loop.now() : Duration(0);
      if (delay > 0s) {
        timeout = std::min(timeout.value_or(delay), delay);
        return false;
      }
      auto& rows = batches[{context_.router.find_owner(get_slot(project_id)), project.needs_current_usage}];
      if (std::cmp_equal(rows.size(), kMaxBatchItemCount)) return false;
      rows.emplace(get_slot(project_id),
                   make_usage_row(project_id, context_.state.project_usage.get_total(project_id)));
      project = {.view = std::move(project.view), .sent_at = context_.loop.now(), .is_reporting = true};
      if (!project.view.unanswered_since) project.view.unanswered_since = project.sent_at;
      return true;
    });
    for (auto& [key, rows] : batches) tasks_.spawn(send_report(std::move(rows), key.second));
    if (!batches.empty()) continue;
    if (timeout) {
      co_await requested_.wait_for(*timeout);
    } else {
      co_await requested_.wait();
    }
  }
}

Task<> ProjectReporter::send_report(std::multimap<Slot, pb::ProjectUsageRow> rows, bool needs_current_usage) {
  pb::SetRequest request;
  pb::ProjectUsageReport& report = *request.mutable_report_project_usage();
  report = make_empty_report(context_.state);
  report.set_needs_current_usage(needs_current_usage);
  report.set_removal_delay_ms(get_removal_delay() / 1ms);
  const auto add_row = [](pb::SetRequest& home_request, const pb::ProjectUsageRow& row) {
    *home_request.mutable_report_project_usage()->add_rows() = row;
  };
  const Result<std::vector<SetReply>> replies =
      co_await context_.router.call_item_owners(rows, request, add_row);
  if (!replies) co_await sleep_for(context_.loop, kProjectReportPeriod);
  absl::btree_map<ProjectId, const pb::ProjectStatus*> statuses;
  for (const SetReply& reply : replies ? std::span(*replies) : std::span<const SetReply>()) {
    for (const pb::ProjectStatus& status : reply.response.project_statuses())
      statuses[status.project_id()] = &status;
  }
  for (const auto& [slot, row] : rows) {
    ProjectState& project = projects_.at(row.project_id());
    project.is_reporting = false;
    const auto status = statuses.find(row.project_id());
    if (status == statuses.end() || project.is_answer_expired) {
      request_report(row.project_id(), 0s, needs_current_usage);
      continue;
    }
    project.view = {.status = *status->second,
                    .reported_at = *project.sent_at,
                    .reported_usage = row.usage(),
                    .reported_slot_count = report.slot_count(),
                    .confirmed_at = needs_current_usage ? project.sent_at : std::nullopt};
  }
  requested_.notify_all();
  answered_.notify_all();
}

}  // namespace shoal
