#include "server/projects/project_home.h"

#include "server/projects/project_reporter.h"
#include "state/projects/project_records.h"

namespace shoal {
namespace {

// A set is silent while a poll has been unanswered for this long. A poll that has ended says nothing about
// it.
constexpr Duration kPollTimeout = 1s;
constexpr Duration kInconsistentShareAge = 1s;
// Corrects a change that no leader has reported, as a restarted one does not for a usage that became zero.
constexpr Duration kMaxShareAge = 30s;

}  // namespace

Task<> ProjectHome::receive_report(const pb::ProjectUsageReport& report) {
  Duration max_age = report.needs_current_usage() ? 0s : kMaxShareAge;
  Source& source = sources_[report.set_id()];
  for (const pb::ProjectUsageRow& row : report.rows()) {
    Share& share = source.shares.try_emplace(row.project_id(), source.empty_share).first->second;
    if (report.timestamp() >= share.timestamp)
      share = {row.usage(), report.slot_count(), report.timestamp(), context_.loop.now(),
               report.removal_delay_ms() * 1ms};
    if (sum_shares(row.project_id(), kNoSet).slot_count() != kSlotCount)
      max_age = std::min(max_age, kInconsistentShareAge);
  }
  co_await poll_sets(max_age);
}

Task<> ProjectHome::poll_sets(Duration max_age) {
  // The reports for an acquired slot went to its former owner.
  if (const Timestamp acquired_at = context_.state.get_identity().last_acquired_at();
      std::exchange(last_acquired_at_, acquired_at) != acquired_at) {
    for (auto& [set_id, source] : sources_) source.polled_at.reset();
  }
  const MonotonicTime start_time = context_.loop.now();
  while (true) {
    std::optional<Duration> timeout;
    for (const SetId set_id : context_.layout.list_current_sets()) {
      Source& source = sources_[set_id];
      if (source.polled_at && *source.polled_at + max_age >= start_time) continue;
      if (!source.polling_since) tasks_.spawn(poll_set(set_id, source));
      if (!source.polling_since) continue;
      const Duration remaining_time = *source.polling_since + kPollTimeout - context_.loop.now();
      if (remaining_time > 0s) timeout = std::min(timeout.value_or(remaining_time), remaining_time);
    }
    if (!timeout) co_return;
    co_await poll_finished_.wait_for(*timeout);
  }
}

Task<> ProjectHome::poll_set(SetId set_id, Source& source) {
  const MonotonicTime start_time = context_.loop.now();
  const SlotSet home_slots = context_.state.get_owned_slots();
  const Timestamp acquired_at = last_acquired_at_;
  if (home_slots.empty()) co_return;
  source.polling_since = start_time;
  pb::SetRequest request;
  *request.mutable_get_project_usage()->mutable_home_slots() = home_slots.to_slot_list();
  const SetReply reply = co_await context_.router.call_set(set_id, std::move(request));
  source.polling_since.reset();
  if (acquired_at == last_acquired_at_) source.polled_at = start_time;
  poll_finished_.notify_all();
  if (!reply.get_status()) co_return;
  const pb::ProjectUsageReport& report = reply.response.project_usage();
  source.polled_home_slots = home_slots;
  source.empty_share = {
      {}, report.slot_count(), report.timestamp(), context_.loop.now(), report.removal_delay_ms() * 1ms};
  // A revival can lower a set's clock, so only the reports that may have overtaken the reply are kept.
  absl::erase_if(source.shares, [&](const auto& entry) {
    return entry.second.received_at < start_time || entry.second.timestamp <= report.timestamp();
  });
  for (const pb::ProjectUsageRow& row : report.rows()) {
    const auto [share, is_new] = source.shares.try_emplace(row.project_id(), source.empty_share);
    if (is_new) share->second.usage = row.usage();
  }
}

pb::ProjectStatus ProjectHome::sum_shares(ProjectId project_id, SetId excluded_set_id) const {
  pb::ProjectStatus status;
  status.set_project_id(project_id);
  for (const SetId set_id : context_.layout.list_current_sets()) {
    const auto position = sources_.find(set_id);
    if (position == sources_.end()) continue;
    const Source& source = position->second;
    const auto listed = source.shares.find(project_id);
    if (listed == source.shares.end() && !source.polled_home_slots.contains(get_slot(project_id))) continue;
    const Share& share = listed == source.shares.end() ? source.empty_share : listed->second;
    status.set_slot_count(status.slot_count() + share.slot_count);
    if (share.usage.unlinked_files() != 0 && context_.loop.now() < share.received_at + share.removal_delay)
      status.set_has_postponed_removals(true);
    if (set_id != excluded_set_id) add_usage(*status.mutable_usage(), share.usage);
  }
  return status;
}

Result<pb::ProjectStatus> ProjectHome::get_status(ProjectId project_id, SetId excluded_set_id) {
  pb::ProjectStatus status = sum_shares(project_id, excluded_set_id);
  SHOAL_ASSIGN(std::optional<pb::Project> project, find_project(context_.state, project_id));
  if (project) *status.mutable_project() = *std::move(project);
  return status;
}

ProjectStatistics ProjectHome::collect_statistics() {
  ProjectStatistics statistics;
  for (const auto& [project_id, sums] : context_.state.project_usage.get_sums()) {
    for (const auto& [owner, usage] : sums.by_owner)
      statistics.owner_rows.push_back(make_usage_row(project_id, usage, owner));
  }
  const Result<std::vector<pb::Project>> projects = list_projects(context_.state);
  if (!projects || projects->empty()) return statistics;
  Duration max_age = kMaxShareAge;
  for (const pb::Project& project : *projects) {
    pb::ProjectStatus& status = statistics.statuses.emplace_back(sum_shares(project.project_id(), kNoSet));
    *status.mutable_project() = project;
    if (status.slot_count() != kSlotCount) max_age = kInconsistentShareAge;
  }
  tasks_.spawn(poll_sets(max_age));
  return statistics;
}

}  // namespace shoal
