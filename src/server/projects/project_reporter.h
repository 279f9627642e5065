// Reports this set's usage of each project to the project's home, and keeps the home's replies. A change is
// reported at once, unless the last report is less than kProjectReportPeriod old. Reports are absolute, so a
// lost or repeated one does no harm. Those to one set share a request.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

constexpr Duration kProjectReportPeriod = 1s;

pb::ProjectUsageReport make_empty_report(const SetState& state);
// `owner` is a uid and a gid.
pb::ProjectUsageRow make_usage_row(ProjectId project_id, const pb::ProjectUsage& usage,
                                   std::pair<std::uint32_t, std::uint32_t> owner = {});

class ProjectReporter {
 public:
  struct View {
    std::optional<pb::ProjectStatus> status;  // Its usage is that of the other sets.
    MonotonicTime reported_at;                // When the report that `status` answers was made.
    pb::ProjectUsage reported_usage;          // In that report.
    std::uint32_t reported_slot_count = 0;
    // The start of the last report with needs_current_usage that was answered.
    std::optional<MonotonicTime> confirmed_at;
    std::optional<MonotonicTime> unanswered_since;  // Of the first report after the last answer.
  };

  explicit ProjectReporter(LeaderContext& context);

  void handle_applied_command();

  // The reference stays valid.
  const View& get_view(ProjectId project_id) { return projects_[project_id].view; }
  // Makes a report follow, at least `min_interval` after the previous one.
  void request_report(ProjectId project_id, Duration min_interval, bool needs_current_usage = false);
  // Returns once any report is answered, or after `timeout`.
  Task<bool> wait_for_answer(Duration timeout) { return answered_.wait_for(timeout); }
  // Returns the answer to a report that is later than the call. It waits as long as the home is unavailable.
  Task<pb::ProjectStatus> fetch_status(ProjectId project_id);
  // Discards the status, and the answer to a report in flight.
  void expire_status(ProjectId project_id);
  // A new leader or a queue starts the grace periods again. Returns the time until the closed files that were
  // unlinked before that are freed.
  [[nodiscard]] Duration get_removal_delay() const;

 private:
  struct ProjectState {
    View view;
    std::optional<MonotonicTime> sent_at;
    std::optional<Duration> min_interval;  // Present if a report is requested.
    bool needs_current_usage = false;
    bool is_reporting = false;
    bool is_answer_expired = false;
  };

  Task<> run_reports();
  Task<> send_report(std::multimap<Slot, pb::ProjectUsageRow> rows, bool needs_current_usage);

  LeaderContext& context_;
  std::map<ProjectId, ProjectState> projects_;
  absl::btree_set<ProjectId> requested_ids_;
  Notifier requested_{context_.loop};
  Notifier answered_{context_.loop};
  TaskScope tasks_;
};

}  // namespace shoal
